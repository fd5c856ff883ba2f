# Engine sizing: slots and caches from the machine

## Problem

Each managed engine had 4 slots, and vLLM reserved a whole context for each. In the simulator that held 1.2x of the reference load. Even at 1.8x, running requests used 3% of the fleet's KV memory.
GPU time binds at the batch size that the slots allow. And without a cache in RAM, a third of the long follow-ups were late.

**No GPU was available.** Every gain below rests on the fake engine's batch model, in which each further stream slows the others linearly.

## Slots

vLLM publishes the capacity of its KV cache, so the agent needs no query of the GPU. The memory stands for the GPU's speed: one slot for each 6,144 tokens of 16 bits. An 8-bit cache gives no further slots, because it does not make an RTX 3060 faster.

`realistic-sized.toml` at 2.2x, on 100 homes unless stated:

| Slots of a 3060, 4070, 3090, 4090, 5090 | Run | Clean | After the reclaim | Time per token p99 |
|---|---|---|---|---|
| 4, 4, 8, 8, 12 (`realistic.toml`) | Simulated | 87.6% | 83.1% | 33 ms |
| 8, 8, 16, 16, 24 | Simulated | 99.5% | 99.7% | 40 ms |
| **8, 8, 22, 22, 24** | Simulated | 99.6% | 99.8% | 41 ms |
| The same, without admission by tokens | Simulated | 99.6% | 99.8% | 41 ms |
| The same, on 400 homes | Simulated, seed 6 | 99.4% | 99.6% | 43 ms |
| The same | Real processes, seeds 5, 8 and 9 | 98.1%, 99.4%, 99.1% | 99.5%, 99.6%, 99.2% | 43, 43, 47 ms |

During the reclaim, the last four runs were 98.9%, 95.9%, 99.0% and 98.7% clean. With seed 5, the journal was unavailable for a moment on a shared machine, and 39 requests failed; the cause was not traced.

400 homes at 2.2x need more than 16 cores: 1.2x of `assistants.toml` already takes 13. A run on 16 (seed 9202) refused a fifth of the requests from its start, was 77% clean, and was stopped.
A run of 100 homes on shared cores (seed 9204) was invalid too: other work saturated them for a quarter of it. It was 74% clean, with 265 late starts and 6 duplicate generations, which were not traced.

A limit from the learned step time would also protect a slow GPU with much memory. It was not built: routers already rank GPUs by that time, and a limit that moves would look like a power cut to them.
llama-server keeps its slots. It allocates a whole context for each one before it can report anything, and no GPU was there to test a query of the free memory.

## Admission by tokens

22 contexts of 16,384 tokens exceed the cache, so the agent counts tokens. The length of an answer is unknown:

| Option | Verdict |
|---|---|
| Reserve `max_tokens` | Most requests have none or a huge one, which gives whole contexts again |
| Stop the longest answer when the cache is full | It restarts on another GPU, and may never finish |
| **Reserve 2,048 tokens, or twice the length so far, and let vLLM suspend the newest call** | Chosen. Growing answers close the GPU to new requests early, and the suspended call has lost the least |

On the real vLLM, with a cache of one context, two answers that outgrew it were delayed and came out the same. The fake engine has no such limit, so no scenario shows what that costs.
Flex jobs do not count against a new request. The agent stops them instead, because vLLM would suspend the new one.

## The cache in RAM

vLLM's own tier keeps a copy of each block, so it adds only what exceeds the GPU's cache. `conversations-sized.toml`, simulated, with the derived slots too:

| Long follow-ups within 800 ms | 1x | 2x |
|---|---|---|
| `conversations.toml`: 250,000 tokens for each GPU; 100 homes | 65% | 44% |
| **24 GiB for each GPU, and 48 GiB for a 4090 or 5090;** 100 homes | 86% | 62% |
| The same on 400 homes, seed 6 | 85% | 64% |

That needs 54 GiB of RAM for each GPU, and 107 GiB for a 4090 or 5090. A home with 32 GiB gets 14 GiB, which holds less than the cache of a 24 GB GPU.

The tier refuses to run on a CPU, but only its copy between the two memories needs CUDA. So the test replaces that copy through vLLM's plugin interface. Another tenant's repeat of an evicted prompt got 0 cached tokens, and its owner got all whole blocks and the same answer.
llama-server's tier stays off, because it ignores `cache_salt`. Neither vLLM's copy on a GPU nor its 8-bit cache was run, so a failed start is repeated without both.

## Who decides about 8 bits

They change answers slightly, so the model's catalogue entry does. But the watchdog starts an engine before the agent has a link.

| Option | Verdict |
|---|---|
| The home's file sets it, and routers refuse a GPU that the entry forbids | The entry could only forbid, and each owner would have to edit a file |
| Restart at once when the entry changes | Every home of the model would be down together |
| **Keep the setting in the engine's record, and restart after a random delay** | Chosen |

Without a setting, llama-server and Ollama keep the 8 bits of release 0.8.0. With 16, four contexts no longer fit a GPU of 12 GB.

## The resulting rules

| Setting | Value | Override |
|---|---|---|
| Slots | One for each 6,144 tokens of its KV cache, or 12,288 with 8 bits, and at most 24. For an 8B model, that is about 8 on a GPU of 12 GB and 22 on one of 24 GB | `slots` |
| RAM cache | Half of the RAM, at most 90% of `/dev/shm`, divided among the GPUs, and at most 48 GiB each. None below 8 GiB, or without an NVIDIA GPU | `ram_cache_gib` |

vLLM's slots share its KV cache. So the agent admits a request only if the cache holds every prompt, and for each answer 2,048 tokens or twice its length so far. Flex work gives way.
If the answers still outgrow the cache, vLLM suspends the newest one, which moves after `stall_timeout_s`.

The model's catalogue entry sets the bits of a managed engine's KV cache. With 16, llama-server gets half of its slots.
After a change, each engine restarts once it is idle, after a random 1 to 30 minutes. One that stays busy restarts 30 minutes later, and its requests move.
After a failed start, the next one omits vLLM's 8-bit cache and its RAM cache, which some GPUs and models lack. Your `arguments` and `environment` override all of this.
