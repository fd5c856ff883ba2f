# K252: llama-server: a token that begins a stop sequence loses its log probability

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With `stop: [" is over"]`, a blocking call had 22 entries in `logprobs` for 24 tokens. The engine's own blocking reply has 24.

**Cause:** `node/kinds/llama_server.py` always streams, and the engine's stream omits the entry of a token that it holds back. K146 loses text in the
same way.

**Test:** `tests/known_issues/test_client_finds.py::test_llama_server_gets_no_stop_sequence_in_a_stream_with_logprobs`
