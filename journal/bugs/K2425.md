# K2425: A cancelled stream cost more than its completion on an engine with another template

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test, on Ollama and on llama-server with `--chat-template-file`

**Symptom:** A completion was billed 18 prompt tokens, and the same request 39 if it was cancelled.

**Cause:** A stopped attempt has no count from its engine. It was billed by the tokenizer's chat template, which adds a default system message that the engine's template lacks.

**Fix:** It is billed the lower of that count and the count of the request's own texts.

**Cost:** A cancel no longer pays for the template's tokens, about five for each message. Tools count as JSON with spaces, as the common templates write them. `input_tokens.count` still uses the tokenizer's template.

**Test:** `tests/router/test_recounts.py::test_cancel_does_not_pay_for_the_text_of_a_template`
