# K661: A search could fail beside an idle GPU whose engine had just crashed

**Status:** fixed

**Found by:** other seeds of `tests/simulator/test_blame.py::test_crashing_requests_fail_alone_and_their_tenant_is_stopped`

**Symptom:** On 8 homes, in 14 of 400 runs, another tenant's request got `fleet_busy`. Of four traced runs, two had an idle GPU that the search never asked.

**Cause:** The penalty for its crash ranked a restarted GPU behind full ones, and doubled with each stream of that crash. Work then crowded the other GPUs, and a search could end before it had asked the free one. Streams that two such crashes had hit also took a GPU each.

**Fix:** A crash costs a home its rank only if it repeats within 30 s, as an outage does. Crashes with a proven cause [make no stream a suspect](../crash-suspects.md#evidence-from-other-requests). While under 80% of the metro's slots are held, a full GPU's decline does not outvote that of a GPU with room. None of 600 runs has a refusal.

The isolation after two crashes without a known cause is [K281](K281.md). [K1040](K1040.md) and [K1950](K1950.md) were other causes of such refusals.

**Test:** `tests/router/test_crash_evidence.py::test_only_a_repeated_crash_costs_a_home_its_rank`; `tests/simulator/test_blame.py::test_request_waits_for_a_briefly_isolated_gpu_beside_full_small_ones`

**Cost:** A faulty engine gets its full share of work between its first and its second crash.

**Failed attempts:** Reporting both kinds of isolation, and pricing such a GPU as full: 16 of 400 runs failed. Adding the likeliest GPU to the last round: 11 of 400. Proven causes alone: 6 of 500. One penalty for each crash and router, instead of each stream: 4 of 200.
