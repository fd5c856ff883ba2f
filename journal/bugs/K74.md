# K74: The memory bound with TLS is extrapolated

**Status:** open; the manual says so

**Found by:** the project's records

**Symptom:** 2 GiB for 10,000 connections comes from a run with 2,000.

**Cause:** No larger run was made.

**Fix:** None. docs/api.md states the derivation.

**Test:** None: it is a statement in the manual.

**Cost:** None.

**Failed attempts:** The run was not tried.
