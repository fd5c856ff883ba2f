# K487: a null `logprob` violated the SDKs' type

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** On llama-server, a completion with `logprobs` and an emoji failed the validation of the Python SDK's `ChatCompletion`. It was never released.

**Cause:** The fixes of [K299](K299.md) and [K418](K418.md) gave null for a probability that the engine does not send. The type is a number.

**Fix:** The value is -9999, which OpenAI's API gives for a token whose probability it does not report.

**Test:** `test_character_of_several_tokens_has_no_wrong_logprob` in `tests/node/test_llama_tokens.py`

**Cost:** A program that adds up `logprob` must leave that value out.

**Failed attempts:** None.
