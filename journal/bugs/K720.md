# K720: the engine's own parser changes the output of a model whose syntax the agent lacks

**Severity:** wrong

**Issue:** For a model whose [call syntax the agent lacks](../../docs/engines.md#tool-calls-and-reasoning), such as gpt-oss or Gemma 4, and for media on vLLM, the engine's parser can drop text that resembles a call or whitespace in an argument. On llama-server, a long number there gets `invalid_output`, and a forced call of gpt-oss can follow endless text

**Workaround:** Serve tools with a model whose syntax is listed

**Status:** open

**Found by:** a model-run test on real engines, as the remainder of [K398](K398.md), [K415](K415.md), [K416](K416.md), [K418](K418.md), [K452](K452.md) and [K529](K529.md)

**Symptom:** With `tools`, the answer `The sign is <` loses its last character, with 200.

**Cause:** Only the engine can parse such a model's calls. Its parser drops what it has withheld, and llama-server's grammar ends a number after 16 digits.

**Fix:** Only for GLM-4.5 to GLM-5.3, whose syntax the agent has. Each other syntax needs an entry in `node/engines/structured/syntaxes.py`. Strict schemas are validated meanwhile.

- Gemma 4 needs a second notation of values in the grammar and the parser, at every depth: bare keys in sorted order, and raw strings between two `<|"|>` tokens. Its reasoning is between `<|channel>thought` and `<channel|>`, and `<|tool_response>` ends its calls.
- gpt-oss needs the headers of its messages, which separate reasoning, text and calls.
- vLLM's completions endpoint takes no media, so such a request reaches vLLM's parser with any syntax.

**Test:** `test_last_character_survives_the_engines_own_parser` in `tests/engines/test_adapters.py` fails as expected. For GLM, `test_text_that_resembles_a_glm_call_is_unchanged` and `test_glm_arguments_keep_their_whitespace_and_digits` pass there

**Cost:** Release 0.8.0 repaired some of these cases from llama-server's log probabilities, in 450 lines.

**Failed attempts:** None.
