# K154: A refusal in the SSE field `error` was dropped

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An older llama-server's refusal gave five calls and a 502.

**Cause:** The decoder read only `data` fields.

**Fix:** An `error` field is decoded as an error chunk.

**Test:** `tests/node/test_engine_errors.py`, `test_refusal_in_an_sse_error_field_is_reported`. No such release was run

**Cost:** None.

**Failed attempts:** None.
