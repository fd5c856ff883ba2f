# K552: One crashing request failed a valid request whose tool call was buffered

**Status:** fixed

**Found by:** an independent model-run test, with a mock engine that buffers calls

**Symptom:** A valid request sent 60 tokens, and then its engine buffered a tool call for 12 s. Another tenant's request crashed that engine at its own token 150. Both restarted on a second home, and both got `engine_crashed`.

**Cause:** Two crashes at one token count were proof, but the count is constant during a buffered call. In 0.7.0 this took two crashing requests. Since suspects share a GPU, one sufficed.

**Fix:** Beyond 32 tokens, equal counts are no proof for a request with `tools`. The third attempt decides, as in [K510](K510.md).

**Test:** `tests/router/test_crash_evidence.py::test_equal_late_token_counts_are_no_proof_with_tools`

**Cost:** A request with `tools` that crashes engines at one late token reaches three engines, not two.

**Failed attempts:** The rule that [K518](K518.md) removed kept new requests away during the call, but not a suspect that had already restarted.
