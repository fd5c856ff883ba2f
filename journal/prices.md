# Prices, usage by tenant, and a tenant's own keys

**Problem.** Release 0.8.0 had no price. Only the operator could read usage or create a key. [docs/accounts.md](../docs/accounts.md) has the result.

## The cost

A request stores three integer rates at its admission, in pico-USD per token. `compute_usage` multiplies them with the billed counts, so an adjustment is the difference of two costs, and rounding loses at most one nano-USD for a request.

| Option | Why not |
|---|---|
| Multiply the totals at invoice time | A price change inside an hour cannot be placed, and a spend limit needs the cost at once |
| Store a price's version | Every reader of a bill would need the catalogue's history |
| Nano-USD per token | $0.0375 per million tokens is no whole number of them |

**A price requires a tokenizer**, because no rule can bound a home's count without one ([K15](bugs/K15.md)). If it fails, a priced request is billed by the count of words, which errs low.
Its timeout is therefore 3 s and not 0.25 s: otherwise a tenant could get that discount by loading the worker. `cached_input` may not exceed `input`, so a claimed cache hit only lowers a cost.

`hearthline up` has a `tokenizer.json` that counts four bytes as a token, like its fake engine. The library refuses a byte-level pre-tokenizer without a BPE model, so it uses the byte-level normalizer.
Scenarios have no price, so that their CPU figures stay comparable.

## Keys

An admin key derives an Ed25519 key, as an admin token does. The router that gets a call signs the registry's entry with it, and the change names no tenant: it applies to the signer's.
A router's own signature would have let any stolen router mint keys for every tenant. A table outside the log would have needed its own order, cache and revocation.

A token bucket in the registry bounds a tenant's entries to about 19,000 a year, which a metro without a cache verifies in 6 s. Removals are free, because each needs an earlier creation.
A change's confirmation first went to each metro's first router. After a restart of all routers that was a dead session for 2 s, and a raised limit was not yet applied in 3 of 12 runs. Any router now confirms it: 0 of 12.

## Usage queries

| Option | Cost of one tenant's query in one metro |
|---|---|
| The operator's totals | Decodes all tenants' rows, and up to a million records of the current hour: seconds. Estimated |
| A cache of those totals by tenant | No minutes, and 90 MB for 180 days. Estimated |
| DuckDB over the Parquet files | A dependency in every router, and operators may delete those files. Not built |
| **One more object for each range, with 256 shards by tenant, and the current hour in the first router's memory** | 2 to 7 ms for two hours, and two ranged reads for each further hour or day |

`scripts/accounts-benchmark meter` has 300 requests/s of 2,000 tenants, on the embedded store and a busy VM, one run each. A meter that starts with a whole hour in the log took 19 s, with 13 s of CPU.
With tuples as groups, and costs in a dictionary for each tenant, it took 14 s and 7.4 s. The process stayed below 200 MB. Usage queries wait for that after the first router changes.

OpenRouter's guide now calls its flat model list legacy. The fields of the two formats conflict, so the newer one is behind `?format=openrouter`. Both follow stored copies of the guide.

## CPU time

`scripts/core-benchmark` ran each of the three commits beside its parent. The figures are the sum of the three differences, for a stream without a price or a limit. Equal code agrees within 2%.

| Requests/s | Three runs |
|---|---|
| 150, on idle cores. The routers lengthen their chunks at this load, which can hide a difference | +1.2%, +0.5%, -1.1% |
| 60, on shared cores | +5.4% (other load made 4% of the first tokens late), -0.2%, -1.5% |

At 60 requests/s, a tenant with a request limit and a token limit cost 2.5%, 5.4% and 5.4% more, with the holder in the same router. A price cost the router 0.2 to 1.3%.
The tokenizer's process, which a price makes mandatory, took another 0.27 to 0.33 ms for a request with SmolLM2's tokenizer, or about 6%.

No simple saving was found there. In one run on shared cores, counting 1,100 tokens took 56 µs in a loop, and 163 µs after a sleep of 16 ms. Two words took 7 and 48 µs. So most of the cost is the wake-up with cold caches.
Batching would share that, but delays each stream's last event by the batch's interval. Skipping the count for a low claim would leave the home's pay without one. Neither was built.

## The router's token counts

A bill is the lower of the home's counts and the router's own. The router counts the texts with the model's tokenizer, which runs in a child process.
For the chat template it adds 48 tokens to a prompt, 5 for each message, 128 for tools, 600 for each image or clip, and 16 for each tool call of an answer. Reasoning that a home does not send is free.

Without a tokenizer the router's count is an estimate, between 0.7 and 1.2 times the true count for most text. So set `--tokenizer`: otherwise a home can inflate some bills, and some honest work is not billed.
If the tokenizer fails or takes over 3 s, a request with a price is billed by a count of words, which errs low. A failed tokenizer is tried again every 5 s. `cached_tokens` is the home's own figure, and can only lower a cost.
A reply's `usage` has the engine's counts, so it can exceed the bill.
