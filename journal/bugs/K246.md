# K246: A repeated name split one tool call in two

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A last fragment with the same `index` and name, no ID and empty arguments started another call.

**Cause:** Empty arguments after complete ones counted as the start of a call.

**Fix:** If the call has an ID and the fragment has none, it continues the call.

**Test:** `tests/protocol/test_events.py`, `test_fragments_with_one_index_and_name_are_one_tool_call`

**Cost:** None.

**Failed attempts:** None.
