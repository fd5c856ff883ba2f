# K328: a message's `name` does not reach the model

**Status:** fixed

**Found by:** a reading of the code by an independent model-run test, confirmed on the real llama-server

**Symptom:** The prompt was the same with and without `name`, so the model cannot tell the participants of a chat apart.

**Cause:** llama-server and vLLM leave `name` to the chat template, and the tested one ignores it. Ollama has no such field, except for a tool's result.

**Fix:** The content of a user's, system or developer message gets the prefix `NAME: `, unless the name repeats the role, or a probe shows that the template renders it. If a conversation has assistants with different names, the router says in the user's next message who wrote the earlier ones. A single name tells the model nothing, and is a documented hint. With that note, none of 20 answers of SmolLM2 on the real llama-server had a name.

**Test:** `tests/node/test_engine_fields.py`, and `tests/api/test_field_decisions.py::test_model_can_tell_several_assistants_apart`.

**Cost:** Such prompts change, by a few tokens.

**Failed attempts:** We gave an assistant's messages the prefix too, and sampled 20 answers for each case from SmolLM2 on the real Ollama. After three turns with the name `helper_agent`, all 20 answers had that name, as in `helper_agent: Madrid.`, against none without the prefix. After one turn none had it, but some invented a prefix, such as `capital_of_spain: Spain`. That corrupts ordinary answers for frameworks that set `name`, so it was not kept. No larger model was run.
