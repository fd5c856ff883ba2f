# K1967: A router's stop cut the streams for which it was dialling another router

**Status:** fixed

**Found by:** an independent model-run test. A router relayed 8 streams of an owner that had gone silent, and got SIGINT 1.5 s later. All 8 ended without an error event, and the standby got none.

**Cause:** The stop cancels the shared dial, and `asyncio.shield` passed that cancellation on to each client's handler. The wait for a takeover had the same mistake.

**Fix:** Both use `asyncio.wait`. The call then fails as for an unreachable router, and the handler leaves its stream to the standby.

**Test:** `test_stop_during_a_dial_fails_the_call_instead_of_cancelling_its_caller` in `tests/router/test_rpc.py`.
