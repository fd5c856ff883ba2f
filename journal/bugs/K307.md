# K307: A cancelled Responses stream was billed for tool-call tokens that it never received

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A Responses stream that was closed or cancelled during a custom tool's call, or during a second call, paid for that call's tokens.

**Cause:** The renderer holds those items back until the outcome's commit. The receipt counted every event that it had been given.

**Fix:** `EventStream` counts the tokens that it has written. It takes the node's count after each batch of which nothing is held back, and otherwise
adds a low estimate of the text in the frames. Both the partial and the complete receipt carry that count.

**Test:** `tests/api/test_deliveries.py::test_receipt_omits_tool_calls_that_the_renderer_holds`

**Cost:** Text that is written in one batch with a held item, as in a resumed stream's replay, is billed by its words, which errs low.

**Failed attempts:** None.
