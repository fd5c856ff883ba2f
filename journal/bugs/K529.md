# K529: the grammar truncated exponents and fractions

**Severity:** wrong

**Issue:** On llama-server and Ollama, a schema's grammar fails an exponent that starts with 0, as in `1e-05`, with `invalid_output`, and ends a fraction silently after 16 digits. So does `json_object` on llama-server with `tools`, a prefill, or a template that has reasoning or a marker before the answer

**Workaround:** Use a string

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, `1e-05` became `1e-0`, and 0.30000000000000004 lost its last digit. In JSON mode, it was never released.

**Cause:** llama.cpp's rule for a number allows no digit after an exponent's leading zero, and 16 digits of a fraction. No keyword of a schema changes that.

**Fix:** `json_object` on Ollama uses Ollama's own JSON grammar again, as in 0.7.0, which allows every number. On llama-server it uses the agent's own JSON grammar, unless the request has `tools` or a prefill, or the template has reasoning or a marker before the answer. With any other grammar, the exponent 0 is a violation. Still open: such an answer fails, and a fraction ends silently after 16 digits.

**Test:** `tests/node/test_open_schemas.py`, `tests/node/test_llama_json_mode.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** An intended `1e0` is a violation too. Ollama's own grammar does not limit whitespace, and neither JSON grammar limits digits.

**Failed attempts:** None. A check of fractions like that of [K415](K415.md) was rejected without a trial: it would fail each copy of a 17-digit float for an error below 1e-16. The agent's JSON grammar was not tried with a reasoning model, because it would replace the template's grammar for reasoning.
