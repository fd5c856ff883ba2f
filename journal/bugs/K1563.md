# K1563: Calls that had waited for a paused router were forwarded late

**Status:** fixed

**Found by:** an independent model-run test of 0.9.0. After a pause of 2.7 s, 13 calls got another metro's slot 2.0 to 2.7 s after they were sent.

**Cause:** Only a request's owner checked for a stall, and only for its own. A call that had waited in a paused router's socket looked new to another metro, also after that router's own refusal.
The observed delays fit the calls that a load balancer sends in a pause's first 0.7 s, before its check fails. That run's records were not kept, so the simulator reproduced it.

**Fix:** A router forwards no call that its stall has made overdue, and answers 503 `router_stalled`. A shorter wait counts against the deadline at the owner.

**Test:** `test_call_that_waited_for_a_paused_router_is_not_forwarded_late` and the next one in `tests/simulator/test_refusal_times.py`.
