# Engines: one adapter for each kind

## Problem

Release 0.6.0 sent every engine the same request. On llama-server b9222 and Ollama 0.24.0, with a 135M model on
a CPU, these got a wrong 200:

| Engine | Input | Result |
|---|---|---|
| llama-server | `tools`, with a template that has none, even with `tool_choice: "required"` | A plain answer from a prompt of 31 tokens, as without tools |
| llama-server | A named `tool_choice` | A warning in its log, then the default |
| llama-server | `logprobs: true` | 20 alternatives for each token |
| Ollama | An image for a text model | An answer to the text alone |
| Ollama's `/v1` | A chat above its context | Old messages are dropped |

## Ollama's API

| Option | Verdict |
|---|---|
| `/v1`, with `OLLAMA_CONTEXT_LENGTH` | It still truncates, at a higher limit, and the node cannot set it for an engine that it does not run |
| `/v1`, comparing `prompt_tokens` with the estimate | The count arrives after the text has been streamed |
| **`/api/chat`, with `truncate` and `shift` off** | Chosen. An overflow gets 400 in 0.06 s, and a full context ends with `length`. It costs a translation of 180 lines |

## Blame for a 500

llama-server answers an image for a text model with 500, and Ollama a bad schema.

| Option | Verdict |
|---|---|
| A list of messages | Templates raise arbitrary text. Used only for the opposite case: lack of memory, and dead workers |
| The health check passes | So does that of an engine that fails everything |
| Wait for another customer's success | An idle home has none |
| **A one-token probe in the failed call's slot** | Chosen. It stays within the lease, and the failed request does not run again |

## Other tenants' prompts in llama-server's cache

| Option | Verdict |
|---|---|
| A salt in the prompt | It changes the answer |
| `id_slot`, with one tenant for each slot | On b9222 it bypasses the host cache, which holds most conversations |
| No cache when another tenant's prompt matches further | The slow reply itself confirms the guess |
| **No cache unless the tenant has sent the same first 512 characters; `cached_tokens` at most its own prefix** | Chosen. It costs under about 128 tokens of prefill, and cross-tenant reuse. [What remains](../docs/engines.md#what-tenants-can-learn-from-each-other) needs a salt in the engine |

## Identifying an engine's process

File times move with clock steps. Requiring the process to listen on the engine's port would exclude engines behind
a proxy. So a process ID counts if it was written while the watchdog ran, if its start tick is on record, or if it listens
on some port that is not another engine's.

## The full run on real engines

All 1,029 tests of `scripts/test-engines` ran in pieces, on idle cores except for the 19 of `test_validation.py`: 1,016 passed, and 13 do not apply to their engine. [K920](bugs/K920.md) explains the five failures of the run before.
A separate script with 27 directed cases, not streamed, got 26 correct answers and one explicit failure from both vLLM and llama-server. Ollama refused all 27. No answer was silently wrong.

## Rare cases of each engine

Ollama (0.13 or later) imports the file at each start, and gets no work until then. If an earlier Ollama has the same `model` from another file, or your own has that `model`, it uses the subdirectory `engine-INDEX` of the store. It recognizes only some files' chat templates, and a GPU whose model has none takes no work.

On Ollama, the agent refuses engine-specific fields except `num_predict`. If a model's template has no switch for reasoning, the first output decides whether the model has ignored the setting. Earlier calls become `<tool_call>` text if the template would drop them. The agent polls `health_path` once a second, and once that has answered within 10 ms, each admission waits for it too.

Ollama aborts an answer that repeats one token more than 30 times, and llama-server one with invalid UTF-8. The output until then, if any, is a completion with the finish reason `length`.

| Silence | Counts as a stall after |
|---|---|
| In general | `stall_timeout_s` |
| While llama-server's counter of steps rises, as for invalid UTF-8 | Never. After 100 s, the answer ends with `length` |
| With `tools`, on a server other than vLLM and llama-server, which may buffer a call | 300 s |
