# K281: After two engine crashes, a small fleet refuses work beside idle slots

**Issue:** Requests that two engine crashes have hit can wait beside idle slots. With one usable home, other requests get 429

**Workaround:** Cancel and resubmit them

**Details:** Requests that two engine crashes have hit run one at a time on each of half of the homes, so they can wait for each other beside idle slots. With one usable home, other requests get 429 meanwhile.

**Status:** partly fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** With two homes and two engine kills 8 s apart, the five requests that both hit ran one at a time on each GPU. Every tenant got 429 for
39 s, with 22 of 24 slots idle. Release 0.7.0 refused nothing.

**Cause:** The fix of [K23](K23.md) starts no other work beside a request that one more crash would fail, and [K244](K244.md)'s puts several requests under the second crash. Nothing bounded the share of such GPUs.

**Fix:** Half of the usable homes, up to 16, and those that are restarting, get no such request. `GpuAnomalies.is_isolating` keeps the choice stable. Still open: these requests wait for each other, and a fleet with one usable home refuses other work meanwhile.

**Test:** `tests/simulator/test_crash_isolation.py::test_requests_that_two_crashes_hit_leave_a_gpu_to_new_work`. The open part is in `tests/simulator/test_crash_isolation.py::test_requests_that_two_crashes_hit_restart_while_slots_are_free`.

**Cost:** On a small fleet, such requests wait up to twice as long.

Crashes that another request is [proven to have caused](../crash-suspects.md#evidence-from-other-requests) no longer count, so this now needs two crashes without a known cause.

**Failed attempts:** A prototype let such requests share a GPU, staggered as after one crash. It passed the expected failure. On two homes with 12 valid streams and one request that crashes engines at varying points, the last stream ended after 60 to 72 s instead of 103 to 122 s.
But 15 of the 60 valid requests of five seeds got the final `engine_crashed`, against none. If a shared third crash did not count instead, P5's bound of three would not hold. A control request cannot help: it shows that an engine works, which it does between crashes in either case.
