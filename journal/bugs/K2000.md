# K2000: Every router of a new fleet checked the object store at once

**Status:** fixed

**Found by:** a run of three metros on 26 machines, before any release had the check

**Symptom:** 23 of 30 routers logged "the object store applied no write; are writes permitted?", and the metros became ready about 10 s later than those of release 0.9.0.

**Cause:** Each router that found no identity ran the check of atomic writes, which makes over 300 calls, 96 at a time. The store's replies timed out, and a failed check was repeated after 0.5 s.

**Fix:** A router runs the check only if it has created `checks/lock`, and the others wait for the identity. After 15 to 45 s they ignore the lock, whose holder may have died.

**Test:** `tests/objects/test_identity.py::test_one_of_many_routers_checks_a_new_store`
