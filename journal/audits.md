# Audits: telling another model from rounding noise

**Problem.** A home that answered junk at once won 77% of three homes' traffic. A canary with a known
answer finds junk easily. The hard part is that honest engines do not repeat each other's text, even at temperature 0.

**Measurement.** Real llama-server on a CPU, SmolLM2-135M, 24 open-ended prompts. The table counts the prompts
whose first 50 characters, without white space, matched the reference: Q8_0, one request at a time.

| Home | One recorded answer | Plus 12 answers at temperature 0.15 |
|---|---|---|
| The same file, batches of 4, no flash attention | 11 of 24 | 21 |
| The same file, batches of 8, 8-bit KV cache | 14 | 23 |
| F16 | 15 | 24 |
| Q4_0 | 1 | 2 |
| SmolLM2-360M | 1 | 2 |

The first design recorded one answer. It looked safe on F16, where all 24 batched answers matched, but on a quantised file
half of an honest home's canaries failed. Sampling at a low temperature takes the same near-tie branches as the noise, and hardly helps
another model. Comparing log probabilities was not tried: asking for them would mark a canary, and needs more of an engine.

**The test is sequential.** With an honest failure rate of 1 in 8, the worst above, a walk of independent +1 and -1 steps reaches -12 with
probability (1/7)^12, under 1e-10. At -8 it is 2e-7, which would quarantine several of 12,000 homes a day. Another model reaches +3 with
probability (1/11)^3. These are derived, and assume that the canaries outnumber the steps.

**Guards against false quarantines.**

- Wrong canaries, or a wrong tokenizer, would fail every home. So a failure counts only after another home has passed.
- A tenant can make an honest home look dishonest, for example with an answer that is spelled letter by letter, which recounts
  to fewer tokens. So one tenant's samples only start an examination.
- A lagging router sees tokens arrive in a burst. So the rate is measured from the grant, where lag can only lower it.

**Cost.** Only one router examines a home routinely. Every router examines a new agent itself, which needs no journal write and no
trust in what the agent says about its age.

**Time to a verdict,** in one run of `scripts/audit-check` each, with CPU engines on a very busy machine:

| Design | Junk | Inflated counts | Another model |
|---|---|---|---|
| Whole answers, -1 for every failure, every 30 s; engines with one thread | 120 s | 120 s | None within 120 s |
| Wrong answers cancelled at once, -4 for counts; two threads | 60 s | 69 s | 136 s (360M) |
| The same every 20 s | 50 s | 51 s | 75 s (Q4_0) |

## The rules as built

A canary reaches a home as an ordinary stream, and is not billed. An **examination** sends canaries until the evidence is clear: an answer that begins like a recorded one
counts for the home, and other text, an impossible rate, or a count over 15% + 8 tokens too high counts against it.
A GPU gets work from a router only after it passes that router's examination, and is examined again every 10 to 30 s. Routers also recount the tokens of a sample of completions.

An examination that has found no free slot for 20 s waits for one, ahead of new work. A routine examination waits while the GPU runs only flex work and has completed nothing since the last one.
Samples count as a failure only if they are from two tenants whose samples on other homes pass.

After a failure the router examines other homes. If one passes, the home is
**quarantined**: every router stops using it, its running requests move, and the alert
`HomeQuarantined` fires. If none passes, the entry is probably wrong: every home keeps serving, and
`AuditsImpaired` fires. With fewer than two other homes, one home is quarantined if some GPU has passed this entry before.
Otherwise the router withholds the failed GPU until other homes can be examined, and that alert fires. Canaries then wait for busy homes' slots, ahead of new work.

A version's canaries apply to GPUs with that `model_version`, which a profile sets, and only homes of one version are compared. Without `--canaries`, that command removes a version; a model has at most 8. A template that inserts today's date changes the answers daily; fix its date in the engine.
