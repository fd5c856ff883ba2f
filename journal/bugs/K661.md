# K661: A search can fail beside an idle GPU whose engine has just crashed

**Severity:** availability

**Issue:** On a small fleet, just after engine crashes, a request can get 429 although a GPU has a free slot

**Workaround:** Retry

**Status:** open

**Found by:** other seeds of `tests/simulator/test_blame.py::test_crashing_requests_fail_alone_and_their_tenant_is_stopped`

**Symptom:** On 8 homes, in 14 of 400 runs, another tenant's request got `fleet_busy`. Of four traced runs, two had an idle GPU that the search never asked.
In the other two it asked every usable GPU: two engines were restarting, and the others were isolating a suspect or had no unreserved slot.

**Cause:** The penalty for its crash ranks a restarted GPU behind full ones. A round stops adding GPUs once an offer seems likely, so all three rounds can end before that GPU.

**Fix:** None.

**Test:** None fails for its present seed.

**Failed attempts:** Reporting both kinds of isolation, and pricing such a GPU as full: 16 of 400 runs failed.
Adding the likeliest GPU to the last round: 11 of 400, without the two traced idle cases. It adds a hold to every failing search, and its effect on an overload was not measured.
