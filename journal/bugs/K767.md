# K767: `up` waited for a revoked home

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** After `home revoke`, the next `hearthline up` on that state directory waited a minute for the home, and failed. Also, a router that started while the object store was down
repeated one warning at each retry, and a stream that a restore interrupted was told that the object store was down.

**Cause:** `testbed/cluster/readiness.py` counted every home of the plan. The warning was repeated whenever its text changed, and that text includes the time taken.

**Fix:** The wait leaves out the homes that the router lists as revoked. The warning is logged once for each kind of error. An open stream waits
until a restored journal has written its fence. A new call gets `archive_unavailable` until then, whose message now names that cause too.

**Test:** `tests/cluster/test_up.py::test_restart_does_not_wait_for_a_revoked_home`, `tests/objects/test_identity.py::test_outage_at_the_start_is_logged_once`,
`tests/simulator/test_restores.py::test_stream_that_a_restore_interrupts_ends_as_lost`

**Failed attempts:** None.
