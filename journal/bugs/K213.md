# K213: A new `ports.link` stranded every home

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The push succeeded, and a home never linked again once its agent restarted. A new `ports.enrolment` would have ended renewals.

**Cause:** A home's file has only the addresses of its token, and nothing compared those with the fleet file.

**Fix:** `generate` records each set of addresses that tokens have held, and refuses a file that keeps no link or no enrolment address of one. Its
message names the safe steps, which end with `--homes-updated METRO`.

**Test:** `tests/operations/test_fleet_file.py::test_change_that_would_strand_homes_is_refused`.

**Cost:** Homes still do not follow such a change by themselves. The option is also needed before a metro has any home. For files of 0.7.0, only the
latest set is known.

**Failed attempts:** None.
