# K720: the engine's own parser changes the output of a model whose syntax the agent lacks

**Status:** fixed

**Found by:** a model-run test on real engines, as the remainder of [K398](K398.md), [K415](K415.md), [K416](K416.md), [K418](K418.md), [K452](K452.md) and [K529](K529.md)

**Symptom:** With `tools`, the answer `The sign is <` lost its last character, with 200.

**Cause:** The engine parsed the calls of gpt-oss, Gemma 4 and unlisted models, and each answer to media on vLLM. Its parser drops what it has withheld, and llama-server's grammar ends a number after 16 digits.

**Fix:** No engine's parser reads a call or an enforced answer any more ([the design](../structured-output.md#no-parser-of-an-engine)). The agent lists gpt-oss and Gemma 4, derives other syntaxes from the chat template, and reads the tokens of an answer to media. If a template shows no syntax, only forced calls are served, and others get 400.

**Test:** In `tests/engines/test_adapters.py`: `test_text_that_resembles_a_call_is_unchanged`, `test_channel_of_reasoning_precedes_the_answer`, `test_number_is_exact_if_an_answer_has_an_unknown_header` and `test_parser_of_vllm_changes_no_answer_to_media`. `tests/engines/test_templates.py` covers the derivation.

**Cost:** A model whose template shows no syntax loses `tool_choice: auto`. vLLM computes a log probability for each token of such an answer to media.

**Failed attempts:** Checking the engine's result against the raw tokens. llama-server's chat endpoint sends no token whose text its parser withholds, so the lost text is invisible.
