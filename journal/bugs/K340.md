# K340: Ollama takes `[img-0]` in a message's text for an image

**Issue:** With a vision model on Ollama, the text `[img-0]` gets 400

**Workaround:** Use llama-server or vLLM

**Status:** partly fixed

**Rank:** 3

**Found by:** an independent model-run test on real engines

**Symptom:** With a vision model, the text got 400 `invalid image index`, or the image was inserted and billed twice.

**Cause:** Ollama marks images in the prompt with `[img-N]`, and replaces `[img]` in a message that has images.

**Fix:** Ollama gets no images, so none is inserted or billed twice.

**Test:** `test_request_that_an_engine_would_answer_wrongly_is_refused` in `tests/node/test_engine_kinds.py`. No test shows the 400.

**Cost:** A fleet with only Ollama cannot serve it.

**Failed attempts:** We made the agent insert a character after the `[`, and asked SmolLM2 with a projector on the real Ollama to repeat six texts. Unchanged, all six got `invalid image index`. With `[pic-N]` instead, the model copied that marker in all six.

| Inserted | Result |
|---|---|
| U+200B, or U+2060 | All six answers had the invisible character, as within the code `a[img-2] = 5` |
| A backslash | All six answers had it |
| A space | All six were right. With the texts in the assistant's earlier turns, four of six answers had `[ img-N]`, against none for `[pic-N]` |

Each turns an explicit refusal into a silently changed answer, so none was kept. Only reasoned: removing the character from the output needs a filter across the tokens of content, reasoning, arguments and `logprobs`, and the model would still read another text than the customer's.

**Argument:** Ollama has no escape for its marker, and a changed text would be another prompt.

If the model has a GPU with another engine, the refused request moves there.

**Expected failure:** `tests/node/test_ollama_cache.py::test_text_with_ollamas_image_marker_is_answered`, on a scripted server that refuses the marker as the real one did.
