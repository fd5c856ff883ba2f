# K209: Calls from other metros failed at a router without its journal

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** About half of the fetches through another metro got 503 `journal_unavailable`, beside a healthy router.

**Cause:** The caller chose a router at random, and tried another only after silence.

**Fix:** Ready routers come first, and `journal_unavailable` or `registry_stale` leads to the next router. After a slow refusal only routers that
count as ready are tried.

**Test:** `tests/simulator/test_calls_between_metros.py::test_fetch_avoids_a_router_without_its_journal`

**Cost:** Until the polls notice that a whole metro has lost its journal, a 503 waits for each of its routers.

**Failed attempts:** None.
