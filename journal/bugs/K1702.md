# K1702: A home that redialled before the router had noticed a reset lost its streams

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1207](K1207.md). Release 0.9.0 has it too

**Symptom:** Only the home got the reset, as behind a NAT. All 8 streams got `attempt_abandoned`, and ran twice.

**Cause:** The router closed the old link itself when the new one arrived, so the close did not count as a lost connection.

**Fix:** It does now.

**Test:** `tests/simulator/test_adoption.py::test_reset_of_every_link_of_a_home_only_pauses_its_stream`
