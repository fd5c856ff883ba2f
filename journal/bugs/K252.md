# K252: A token that began a stop sequence lost its log probability

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A reply from llama-server had fewer entries than tokens.

**Cause:** Its stream sends no entry for a token that it withholds.

**Fix:** The agent matches stop sequences itself: see [K146](K146.md).

**Test:** `tests/node/test_engine_fields.py`, `test_token_that_begins_a_stop_sequence_keeps_its_logprob`

**Cost:** None.

**Failed attempts:** None.
