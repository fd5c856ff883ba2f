# K340: Ollama takes `[img-0]` in a message's text for an image

**Severity:** availability

**Issue:** With a vision model on Ollama, an image with corrupt data in an intact container can crash the engine, and the text `[img-0]` gets 400

**Workaround:** Validate images, or use llama-server

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With a vision model, the text got 400 `invalid image index`, or the image was inserted and billed twice.

**Cause:** Ollama marks images in the prompt with `[img-N]`, and replaces `[img]` in a message that has images.

**Fix:** Such a request gets a 400 that names the cause, so no answer or bill is wrong. It is still not served: Ollama has no escape, and an inserted invisible character would change the customer's text.

**Test:** `tests/node/test_ollama_images.py`; the open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** A request that used `[img]` to position its image gets 400.

**Failed attempts:** We made the agent insert a character after the `[`, and asked SmolLM2 with a projector on the real Ollama to repeat six texts. Unchanged, all six got `invalid image index`. With `[pic-N]` instead, the model copied that marker in all six.

| Inserted | Result |
|---|---|
| U+200B, or U+2060 | All six answers had the invisible character, as within the code `a[img-2] = 5` |
| A backslash | All six answers had it |
| A space | All six were right. With the texts in the assistant's earlier turns, four of six answers had `[ img-N]`, against none for `[pic-N]` |

Each turns an explicit refusal into a silently changed answer, so none was kept. Only reasoned: removing the character from the output needs a filter across the tokens of content, reasoning, arguments and `logprobs`, and the model would still read another text than the customer's.
