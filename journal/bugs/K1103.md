# K1103: a new key could get a final 401

**Severity:** wrong answer

**Issue:** For up to 3 s after its creation, a key got 401 instead of 503 from a router that had just lost the object store

**Workaround:** None needed

**Status:** fixed before any release. If a metro does not confirm a tenant's change, the call returns only when that metro's copy of the registry has expired.

**Found by:** an independent model-run check, in 2 of 140 uses

**Cause:** A router trusts its copy for 3 s after its last read, and the call ignored a metro's failure to read.

**Test:** `test_change_outlasts_the_copy_of_a_metro_that_does_not_confirm_it`, and the scenario `accounts-random` of `scripts/check-promises`.
