# K340: Ollama takes `[img-0]` in a message's text for an image

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With a vision model, the text got 400 `invalid image index`, or the image was inserted and billed twice.

**Cause:** Ollama marks images in the prompt with `[img-N]`, and replaces `[img]` in a message that has images.

**Fix:** Such a request gets a 400 that names the cause, so no answer or bill is wrong. It is still not served: Ollama has no escape, and an inserted invisible character would change the customer's text.

**Test:** `tests/node/test_ollama_images.py`; the open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** A request that used `[img]` to position its image gets 400.

**Failed attempts:** None.
