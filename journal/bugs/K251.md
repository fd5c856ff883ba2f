# K251: llama-server: a strict schema's range of a `number` is ignored

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A `number` from 900 to 901 came back as 1000000000000000, with 200. An `integer` is enforced.

**Cause:** The engine's grammar omits these keywords without an error, unlike in K139, and `node/kinds/llama_server.py` neither refuses them nor
checks the answer.

**Test:** `tests/known_issues/test_client_finds.py::test_llama_server_gets_no_strict_range_of_a_number`
