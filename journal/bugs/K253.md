# K253: llama-server dropped a replayed refusal

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The field `refusal` was ignored, and a part of that type got 400.

**Cause:** The server knows neither.

**Fix:** Both become text: see [K145](K145.md).

**Test:** `tests/node/test_engine_fields.py`, `test_replayed_message_reaches_the_template`

**Cost:** None.

**Failed attempts:** None.
