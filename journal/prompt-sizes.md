# The router counts a prompt with the model's own template

**Problem.** `responses.input_tokens.count` got 405 and `truncation: "auto"` got 400, so a long chat could only fail at the context's limit.

| Who counts | For | Against |
|---|---|---|
| A home's engine, through a new link message | No configuration, and it counts images | A home sees a prompt that it never runs. It adds round trips before a truncated stream's placement. Ollama and homes of 0.8.0 cannot do it |
| The router's estimate | Free | Between 0.7 and 2.6 times the count |
| **The router, with the catalogue's tokenizer and the chat template beside it** | The bills already use that tokenizer | It needs the files, and a second implementation of the engines' rendering |

The renderer is jinja2, as in vLLM. Tools have llama-server's form, without `strict`. Seven requests with tools, calls, a prefill and non-ASCII text gave exactly the engine's count on real vLLM and llama-server, with one template.
If a template ignores `tool_calls`, the agent writes the calls into the text, so such a request has no exact count ([K871](bugs/K871.md)).

**Truncation** cuts at indexes that depend only on the messages before them, a quarter of the limit apart. Cutting the fewest messages would change the prefix, and lose the cache, in every turn.
A binary search over those indexes needs at most about four counts, since a candidate above three times the limit is not counted, nor one with fewer bytes than the limit has tokens.

**Isolation.** Counts and truncations each have a child process, started at its first use, apart from the one for bills. With one queue, a tenant's 1 MiB count would delay others' streams, and push their bills to the estimate.
Within a process the tenants take turns, and a prompt's expansion is bounded ([K870](bugs/K870.md)).

Milliseconds through the stock SDK on loopback, with SmolLM2's tokenizer, a context of 16,384 tokens and a mock behind the API. Five calls each, on busy cores:

| Input, bytes | Count | Request with `truncation: "auto"` | Request without it |
|---|---|---|---|
| 5,000 | 4 to 6 | 4 to 5 | 4 to 6 |
| 50,000 | 7 to 12 | 12 to 21 | 5 to 13 |
| 900,000 | 47 to 73 | 65 to 106 | |

A process's first call takes 0.55 s more.
