# K491: Node's stream helper got two chunks with one sequence number

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** If the last chunk of an answer with reasoning had a delta, its finish reason came in a second chunk with the same `sequence`. A client that skips repeated numbers lost it. It was never released.

**Cause:** The fix of [K160](K160.md) split that chunk, because the SDK applies a choice's delta after its `message`.

**Fix:** The chunk keeps its choice as in a replay, and if its delta has reasoning or begins a call, the `message` is in a second entry of `choices` with index 0 ([K506](K506.md)).

**Test:** `test_helpers_stream_has_the_same_numbered_deltas_as_any_other` in `tests/api/test_node_helpers.py`

**Cost:** Such a chunk has two entries in `choices`.

**Failed attempts:** None.
