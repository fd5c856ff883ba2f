# K267: a streamed answer that failed its schema check was free

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A stream whose schema no answer can meet delivered its JSON text and then an error, and was billed no tokens.

**Cause:** The check that [K139](K139.md) added runs after the output, and failed the request as `invalid_request`, which is never billed. With two homes, the first
answer was also delivered, as an abandoned attempt.

**Fix:** Once an attempt has been relayed, its violation ([K266](K266.md)) ends the request as `invalid_output`, which is billed like a cancel: an estimate of the
prompt, and the tokens received. An answer that no client saw still moves once, and is free.

**Test:** `tests/simulator/test_schema_violations.py`, `test_violating_answer_is_billed_as_far_as_it_was_received`

**Cost:** Such a stream gets no second sample, so one home's word fails it; `docs/promises.md` now says so. A move would have ended the stream with
`attempt_abandoned`, and only a request's last attempt can be billed. A tool call that Ollama sends in one chunk counts as one token, as after a cancel. A router of
0.7.0 still bills nothing.

**Failed attempts:** None. Withholding the text until the check was rejected, because it ends streaming for every strict schema.
