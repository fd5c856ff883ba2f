# K292: A test allows 3 s for the adoption of an unacknowledged request

**Status:** no bug. It is no regression, and the test is unchanged.

**Found by:** a model-run review of the changed tests

**Symptom:** Its limits of 0.5 and 2 s once applied to every request.

**Cause:** They bound a stream's pause, and still apply to every acknowledged request. A request that commits as its router dies has no reader, and waits for the session's end.
With the owner killed at that commit, 0.7.0 adopted it after 2.34 s, and this code after 2.60 s. So the old test passed only because its timing never hit that case.

**Fix:** None.

**Test:** `tests/simulator/test_forwarding.py::test_failure_of_an_owning_router_breaks_no_stream`

**Cost:** None.

**Failed attempts:** The old form fails in both of its cases.
