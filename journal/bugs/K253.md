# K253: llama-server: a replayed refusal is dropped

**Status:** open

**Found by:** an independent model-run test

**Symptom:** An assistant message's `refusal` never reaches the prompt (49 tokens instead of 56), and a `refusal` part gets 400.

**Cause:** Only `node/kinds/ollama_chat.py` turns a refusal into content. `node/kinds/llama_server.py` does not.

**Test:** `tests/known_issues/test_client_finds.py::test_llama_server_gets_a_replayed_refusal_as_content`
