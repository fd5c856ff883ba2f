# Turns and deletes that finish without their client

**Problem.** In release 0.9.0, a turn and a delete were each several writes, joined only by a router's memory or by the client's call. An independent model-run test found 30 bugs in conversations, most of them from that cause.
`router/api/conversations/document.py` now has one table of the states. Before each step, a durable record says that the next step is owed, and a [job](background-jobs.md) takes it if no call does.

The fault sweep (`tests/sweep`) runs each operation once for each of its calls and each kind of fault. On the code of 0.9.0 it showed K1010, K1221, K1226, K1231, K1233, K1234, K1235 and K1236.
All points take about 290 core-seconds for conversations and 190 for batches, so the suite runs every third point.

## The append

| Option | Why not |
|---|---|
| The delivering call or a later read appends, as in 0.9.0 | A turn that nobody fetched or read within its retention was lost |
| A job scans each conversation's pending turns | It needs an index of such conversations, which is one more write of the object store before the first token |
| The outcome's commit also writes a copy of the outcome for the append | Doubles the journal's bytes for every turn |
| **The outcome's commit writes a small `owed-turn/` key. The outcome is copied only if its text would expire first** | Chosen |

A completed turn is billed at its commit, because anybody who reads the conversation gets its text. The job has no API key, so it acts with its metro's authority, and only for that metro's responses.

A keyed turn is now held until its pending write has succeeded, like one without a key. A router of 0.9.0 would run a held request that has a key, so the submission has the new field `names_conversation`, which such a router ignores.

## The delete

The first write is a marker in `conversations/METRO/=erasing`. The document then lists each affected response as ERASING until that response's metro confirms the erasure.
The job writes the document even if nothing has changed, so that a delayed write of the client's call cannot apply after the marker is gone.

A deleted conversation stays as a tombstone without text. Without it, a delayed copy of the creating write would revive the conversation. Creating in two steps also prevents that, but costs every creation a second write.

A response's text expires, and with it the name of its conversation. So its metro stores a link in `conversations/METRO/=turns` before the append. Turns that 0.9.0 has appended have no link ([K1620](bugs/K1620.md)).

## An SDK's automatic retry

**The rule: a call gets only the turn that it has created, or that has its idempotency key.**

OpenAI's SDKs send no key, but mark a retry with `x-stainless-retry-count`. That does not say which call it repeats.
A client can give up, and the first try of the next equal call ("continue") can be lost. The routers then get the same bytes as for a retry of the first call.

| A marked retry gets the result of | Result |
|---|---|
| No call, as in 0.9.0 | Each router's death appends and bills its running turns twice ([K1233](bugs/K1233.md)) |
| Any of 16 equal calls within 30 s, on a new connection | A long `retry-after` closed the connection, and a new turn got an old answer ([K1740](bugs/K1740.md)) |
| The last call, while it runs, or for 4 s on a new connection | Still wrong for two equal calls in a row, and for concurrent ones ([K1821](bugs/K1821.md)) |
| A call whose reply, by a cookie, the client has not received | Not built. Node's `fetch` keeps no cookies, a new client has none, and concurrent calls share one |
| A turn that no call has claimed in the document (a0797e44) | Each disclosure of a turn needed a write. In an outage, a call got an earlier answer ([K2360](bugs/K2360.md), [K2395](bugs/K2395.md)) and a list failed ([K2396](bugs/K2396.md)) |
| The same, with the claim in the response's metro | Not built. In K2395 that metro is the one that is down |
| **No call. Instead, the first try does not complete without its client** | Chosen |

`tests/simulator/test_retry_model.py` interleaves equal calls, lost tries, retries and faults, and marks each call with a deadline of its own. With claims, a call got another call's turn in 7 of 100 seeds. Now none of 300 fails.

A blocking turn without a key used to be committed, appended and billed although its only client was gone. Its owner now keeps the completion in memory (`Phase.AWAITING_READER`) unless a call waits for it, until a client asks by ID.
If none does, the existing timeout of 30 s without a reader cancels it, unbilled. The journal's one outcome decides, so every router and every read agree, and the retry's time and body do not matter. A read of the conversation does not count as a client, and a forwarding router must first answer a message ([K2512](bugs/K2512.md)).

It costs the first try's GPU time. A client that has got 503 with the ID must fetch it within those 30 s, or send the turn again. A call whose router was paused for longer gets a retryable 503.

A turn is still appended twice if the router fails, or the reply is lost, after the outcome's commit ([K1741](bugs/K1741.md)). In the sweep that is an exit at five points of a turn, and with claims it was one.
They span the tens of milliseconds of the append.

## Long chains

A chain's copy lasts ten minutes. Afterwards each 16 turns are a round of reads, and those outlasted the default deadline. Only an accepted request wrote the copy, so every retry was refused too.
A request with over 16 reads now has their time added to its default deadline, and writes the copy before its submission. A permanent copy would have been a second place to erase for each delete.

These are times until an answer of 16 tokens is complete, in one simulated run each, with store calls of 20 to 150 ms. The pause is 800 s, so its next turn also has a cold prefill. Long prompts are truncated.

| Turns | Before the pause | The first turn after it | The second |
|---|---|---|---|
| 20 | 331 ms | 946 ms | 333 ms |
| 200 | 366 ms | 1,946 ms | 341 ms |
| 2,000 | 338 ms | 9,155 ms | 334 ms |

These are first tokens on real processes, with two routers on two shared cores and the same store delays. A delete had removed the copy for the last column.

| Turns | With the copy, five turns | Without it |
|---|---|---|
| 20 | 35 to 43 ms, and 176 for the process's first stream | 417 to 534 ms |
| 200 | 47 to 73 ms | 1,316 to 1,460 ms |
| 2,000 | 219 to 314 ms | 429, before the fix of [K2263](bugs/K2263.md) |
