# K160: Node's `finalChatCompletion()` keeps only the last fragment of the reasoning

**Status:** open

**Found by:** an independent model-run test

**Symptom:** The assembled message differs from the stored completion.

**Cause:** The SDK overwrites the fields of a delta that it does not know.

**Fix:** None. Fetch the completion, or join the deltas.

**Test:** `tests/known_issues/test_api.py::test_node_sdk_assembles_the_whole_reasoning`

**Failed attempts:** Repeating the whole reasoning in the last chunk was rejected: every client that joins the deltas would get it twice.
