# The router normalizes each request

**Problem.** The same request meant different things on different homes. Without sampling fields, 50 calls gave 34 distinct first tokens on vLLM, 16 on llama-server
and 17 on Ollama, because llama-server defaults to temperature 0.8, `top_k` 40, `top_p` 0.95 and `min_p` 0.05, and each engine also reads defaults from the model's files.
llama-server continued a last message of the assistant, while vLLM answered again. vLLM refused `tools: []`, `stop: [""]` and `top_p: 0`, which the others accepted.

**Decision.** `protocol/normalization.py` gives each meaning one form. The router applies it with the catalogue's defaults. It is idempotent, and the agent applies it again,
so an adapter can rely on it for a body that an older router queued. Agents of 0.8.0 validate the body too, so it contains only fields that they pass on or refuse.

| Question | Options | Choice |
|---|---|---|
| Where | In each adapter; in the router | The router: only it knows the catalogue, and homes of 0.8.0 cannot be updated remotely |
| Default sampling | The model's own `generation_config.json`; OpenAI's | OpenAI's, unless the catalogue has others. A GGUF file may lack the former, so it would still depend on the home |
| "No `top_k`" | 0; -1 | -1, because SGLang refuses 0 |
| A last message of the assistant | Continue it; answer again, as OpenAI does; decide by its final punctuation | Chat continues it, unless a field or a tool call shows a finished answer. Responses answer again unless a field says otherwise: continuing there broke the Agents SDK's handoffs ([K763](bugs/K763.md)). The first version always answered again, which silently changed the prefills that 0.8.0 documents for llama-server. Punctuation would be a guess. A framework that ends a chat request on a whole answer gets an empty continuation, unless it sends `continue_final_message: false` |
| How to answer again | A request field; an empty message of the assistant; an empty message of the user | The last. llama-server has only a command-line flag for it, and refuses two messages of the assistant at the end. Templates that require alternating roles accept this form |
| An effort that contradicts `enable_thinking` | 400; the switch wins | The switch wins, as it did on llama-server. Frameworks send a default effort beside the user's switch |

**Not decided here.** Without `capabilities` in the catalogue the router cannot know whether a model reasons, so the home decides about `reasoning_effort`.
A vLLM home of 0.8.0 then ignores it for a model without reasoning. `name` stays with the adapters, because only the chat template shows whether it is rendered.

**Cost.** About 120 more bytes in each grant. Canaries are normalized too, so those recorded with a model file's own repetition penalty must be recorded again.

## Fields that were accepted and ignored

`tests/api/test_field_decisions.py` walks the request types of OpenAI's SDK, sets each field to sample values, and compares what the router would run. A field without any effect must be in the table of hints in `docs/api.md`.
A hand-written list of decisions was the alternative, but it would not notice when the code stops honouring one.

`verbosity`, a schema's descriptions, a namespace's description and the names of several assistants change an answer, and no engine renders them. Refusing them would break the Agents SDK,
every Pydantic model with a described field, and multi-agent frameworks. So `router/api/prompt_notes.py` writes them into the prompt, where they are billed. A schema without a description is not added, so its prompt is unchanged.
