# K174: Concurrent rotations revoked both new keys

**Status:** partly fixed. Both keys are still revoked if the commands' clocks are over 60 s from the routers', or with 0.7.0.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test

**Symptom:** Two operators rotated one tenant's key at once. Both commands exited 0, and no key was valid.

**Cause:** Each metro applied them in its own order, and revocations win.

**Fix:** The command sends its own time, so all metros have one order. A metro refuses a rotation that began before the one that it has applied, and
that command exits 1. The time travels in the URL's query, which 0.7.0 ignores. See [K167](K167.md).

**Test:** `tests/operations/test_registry_merges.py::test_concurrent_rotations_leave_the_later_key`.

**Cost:** After a rotation from a machine whose clock is ahead, another operator's is refused for that long, at most 2 minutes. A time that is over 60
s from the router's is ignored, and then the old race remains, as it does for commands and routers of 0.7.0.

**Failed attempts:** None.
