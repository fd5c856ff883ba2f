# K1902: A tenant that floods one model is refused for another

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1404](K1404.md). No release had it.

**Symptom:** A tenant sent 100 requests/s for a full model. All 12 of its requests of 40 KB for an idle model got 429, and so did its flex work.
So did 8 of 30 small tenants that had left a full model 4 s earlier.

**Cause:** The router predicted the tenant's share from the headers, which name no model, although it had CPU time to spare. A large body also never fit the budget for exact decisions, which small ones kept empty.

**Fix:** Only a lagging router predicts a share, and a body of any size can take the budget's next token. In a metro with several models, the tenant must also have been refused within 0.3 s.

**Test:** `tests/simulator/test_saturation.py::test_tenant_above_its_share_can_still_queue_flex_work`
