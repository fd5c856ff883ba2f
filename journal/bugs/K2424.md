# K2424: with a projector, llama-server read nothing after a NUL character

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A history whose first message had a NUL got 200 with 31 of its 63 prompt tokens, and an answer to that message. The request had no media. Release 0.9.0 has this too.

**Cause:** With a projector, llama-server tokenizes every chat in its multimodal library, which ends the text there.

**Fix:** Such a request goes to the raw endpoint, which reads all of it. With media, or while a model reasons in an unknown syntax, no endpoint does, so the engine refuses it and names the field. vLLM and Ollama read the whole text.

**Test:** `tests/engines/test_adapters.py::test_model_reads_the_text_after_a_nul_character` and `test_input_that_a_projector_cannot_read_is_refused`, on recordings of the real engines

**Cost:** With a projector, the agent searches each request's texts twice.
