# K105: A disproved refusal became the outcome after a move

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A request that a second home had generated for 3 s failed with the first home's refusal when it later waited for 30 s.

**Cause:** The refusal was kept for good.

**Fix:** Output from another engine clears it, and later refusals before any output fail nothing. The record keeps each lost attempt's token count, so
an adopter knows that too.

**Test:** `tests/router/test_request_state.py::test_output_of_another_node_disproves_a_refusal`

**Cost:** None measured.

**Failed attempts:** None.
