# K661: A search can fail beside an idle GPU whose engine has just crashed

**Issue:** Just after engine crashes, a small fleet can answer 429 beside free slots

**Workaround:** Retry

**Status:** partly fixed

**Rank:** 3

**Found by:** other seeds of `tests/simulator/test_blame.py::test_crashing_requests_fail_alone_and_their_tenant_is_stopped`

**Symptom:** On 8 homes, in 14 of 400 runs, another tenant's request got `fleet_busy`. Of four traced runs, two had an idle GPU that the search never asked.
In the other two it asked every usable GPU: two engines were restarting, and the others were isolating a suspect or had no unreserved slot.

**Cause:** The penalty for its crash ranks a restarted GPU behind full ones. A round stops adding GPUs once an offer seems likely, so all three rounds can end before that GPU.

**Fix:** Partial. While under 80% of the metro's slots are held, a full GPU's decline no longer outvotes that of a GPU with room, so the search goes on. Runs with a refusal fell from 17 of 300 to 3 of 150.
In the two traced ones, no GPU was idle: each was restarting, isolating a suspect, behind with its prefills, or without an unreserved slot.

**Test:** `tests/simulator/test_blame.py::test_request_waits_for_a_briefly_isolated_gpu_beside_full_small_ones` covers the fixed part. `test_request_is_accepted_beside_a_stream_that_two_unexplained_crashes_have_hit` shows the open part, which is the isolation of [K281](K281.md).
Since crashes with a proven cause [stopped counting](../crash-suspects.md#evidence-from-other-requests), 3 of 300 runs on 8 homes have a refusal. In a traced one, three GPUs were full, three were isolating suspects, and two engines were restarting. [K1040](K1040.md) and [K1950](K1950.md) were other causes of such refusals.

**Failed attempts:** Ending the isolation failed valid requests (K281). Reporting both kinds of isolation, and pricing such a GPU as full: 16 of 400 runs failed.
Adding the likeliest GPU to the last round: 11 of 400, without the two traced idle cases. It adds a hold to every failing search, and its effect on an overload was not measured.
