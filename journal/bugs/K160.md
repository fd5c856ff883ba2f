# K160: Node's `finalChatCompletion()` keeps only the last fragment of the reasoning

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The assembled message differs from the stored completion.

**Cause:** The SDK overwrites the fields of a delta that it does not know.

**Fix:** The SDK copies a choice's other fields over its snapshot. So if the header `X-Stainless-Helper-Method` shows one of its stream helpers, and there is reasoning, the last choice has the whole `message`. The deltas and their numbers are unchanged ([K491](K491.md)).

**Test:** `tests/api/test_node_helpers.py`

**Cost:** Such a stream carries its output twice, and its last chunk differs from a replay's. It relies on the behaviour of the SDK 6.49.

**Failed attempts:** Repeating the whole reasoning in the last chunk was rejected: every client that joins the deltas would get it twice.
