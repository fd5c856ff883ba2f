# K471: A partition in two steps duplicated a generation

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One router lost the journal. Then it was cut off with the owner and the home, and two attempts computed for 31 s.

**Cause:** The lease of [K111](K111.md) compared numbers of routers, so the fenced router counted in place of the adopter.

**Fix:** A home must also hear from the router that last answered at each address of the directory. For an address that it has never reached, the count remains, because it may know that router by another address.

**Test:** `tests/simulator/test_absent_routers.py::test_fenced_router_does_not_count_as_the_missing_adopter`

**Cost:** None.

**Failed attempts:** None.
