# `/v1/conversations`

**Problem.** The Agents SDK's `OpenAIConversationsSession` got 404, and `conversation` got 400. Unlike a chain of [responses](stored-conversations.md), a conversation has one ID, changes in place, and outlives its responses.
Any router must serve it, concurrent writers must lose nothing, a turn must appear once whichever router dies, and a delete must reach every copy.

## Where it is stored

| Option | Why not |
|---|---|
| In etcd | Data without an expiry cannot share a quota of 12 GiB, and a restore would bring deleted items back |
| One object for each addition | Additions never conflict, but a turn needs a listing and a read for each, and a delete is no longer one write |
| Only the IDs of its responses | No second copy of the text, but it ends with its first response's retention |
| One directory for the fleet, encrypted with a key derived from the ID | Needs no call between metros, and survives a metro's removal. But every metro's credential could destroy every conversation |
| **One object in the directory of the metro that created it, changed by conditional writes** | Chosen |

Other metros reach the object with a `Query`, so they get its key proofs and retries. That metro only reads and writes bytes. The client's router does the rest, on its tenant's CPU budget.
The cost is that a conversation is unavailable while its metro is, and keeps that metro from being removed: `forwarding show` says `has conversations`.

## Appending a turn once

| Option | Why not |
|---|---|
| The accepting router appends after the outcome | Its death, or a background request, loses the turn |
| The outcome's commit records a task in etcd | A second queue, and the owner's metro may not be the conversation's. It was [added later](owed-conversation-work.md) |
| Record the turn before the submission | It has no ID yet, and each refusal would cost two writes |
| **Record the ID as pending during the prefill. The call that delivers a completion appends it, and any read appends a turn that has completed** | Chosen |

The acknowledgement waits for that write, and the request is abandoned if it fails. The call that delivers a completion appends the turn first, and fails if it cannot. At first it gave up silently after 2 s, which lost turns ([K981](bugs/K981.md)).
Each change is idempotent, because a lost reply makes the writer apply it to its own result. An append counts as a delivery. Otherwise a keyed call could disconnect and read its answer from the items for free.

Until release 0.9.0, a background turn that nobody fetched or read within its retention was lost. [Owed work](owed-conversation-work.md) closes that gap.

## Which turns belong to it

The invariant: a turn that any call has reported as completed is in every later read. A turn without an idempotency key whose creation was refused is in none, and leaves no text.
The difficulty is a write of the pending ID that fails, but may have taken effect. Its client gets 503 and retries, so the first request must not appear.

| Option | Why not |
|---|---|
| A second write confirms the turn to readers | Built first. An outage between the two writes hid a completed turn ([K984](bugs/K984.md)). Waiting for it only moves the uncertainty to that write |
| Readers append a turn whose delivery the journal has | Receipts are asynchronous, can be lost ([K130](bugs/K130.md)), and leave the journal with their bill |
| A fetch gets 503 unless it can append | Old responses would depend on their conversation's metro |
| Cancel the request when the write fails | A short turn has completed by then, and a reader may have appended it |
| **Hold the request until the write has succeeded** | Chosen |

A held request generates, but relays nothing, and its only possible outcome is a refusal. The release is a commit of its record, so an adopter refuses a held one too. Every completion therefore has a pending ID, and readers need nothing but the outcome.
That replaced a read and a write of the object store with a read and a commit of the journal. They precede the first token only if the store's write outlasts the prefill.
A keyed request was not held at first, because its key may have only one request. It is now ([K1010](bugs/K1010.md)).

## What real clients did

The Agents SDK 0.30 and 0.33 worked unchanged, with a session and with `conversation_id`. The Vercel AI SDK 6 did not: in a tool loop it sends the user's message again before the result, and its system message with every turn.
The prompt was `user, call, user, result`, and the system message grew by one copy a turn. `resent_items.py` recognizes such items by their IDs or by their position at the history's end. An equal message of the user alone is still a new turn.

## The quota

Conversations never expire, so a tenant could store without limit. A counter would need a second write for each change, and a scan takes 1,000 calls for a million objects.
Names are hashes, so one page of a listing from a random name is a sample of a known share. With 3,000 objects, the test finds five estimates within 15%.

## Measurements

`scripts/conversation-benchmark`: two routers, etcd, and a fake S3 server whose calls take 20 to 150 ms. Medians of one run each, on busy shared cores; the store's delay dominates them.

| Call | One write for each change | A router's waiting changes in one write |
|---|---|---|
| First token, with a prefill of 200 ms (without a conversation: 216 ms) | 311 ms | 316 ms |
| The completion (without: 304 ms) | 607 ms | 547 ms |
| An addition to 20; 3,000 items | 184; 205 ms | 170; 229 ms |
| 32 concurrent additions to 20; 200; 3,000 items | 5.4; 5.2; 6.1 s | 0.9; 1.9; 2.0 s |
| All of 200 items, in the SDK's pages of 20 | 1,015 ms | 815 ms |

Each page reads the whole object, and the Agents SDK's session lists all pages before each run. A cache for later pages would show deleted items, and a larger default page would differ from OpenAI's API, so neither was built.

Three runs had 18 writers with idempotency keys on six conversations, through an entry and a metro, while routers and the S3 server were killed or paused 12 times.
All 2,118 acknowledged turns and additions appeared once, with the answer that the client had got, and no refused one appeared. In one of them we then deleted the conversations: 9 s later no object had their text.

## Open Responses

Its suite is in no package registry. We validated the replies and events of 14 kinds of request against `openresponses-types` 2.4.0, which is generated from its schema of 2026-04-24. Where that differs from OpenAI's SDK, we follow the SDK:
`text.format.schema` is the schema instead of null, and reasoning events are `response.reasoning_text.*`. `allowed_tools`, files, `/responses/compact` and WebSocket are refused.
