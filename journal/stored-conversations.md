# Storing conversations for the Responses API

**Problem.** The Vercel AI SDK's chatbot sends each earlier answer as an `item_reference`, and the Agents SDK can send
`previous_response_id`. Both got 400 at their second turn: the journal deletes a prompt when its outcome commits.

## Options

Only the last was built. The sizes are computed, for 300 requests/s and an hour's retention.

| Option | Why not |
|---|---|
| Keep each whole prompt | One read a turn, but storage grows with the square of a conversation's length |
| Keep each turn's input and its parent | One sequential read for each earlier turn, and the conversation ends when its first turn expires |
| A key for each turn | A million keys, and [compaction](compaction.md) stalls in proportion to them |
| One mutable key for each conversation | A delete would erase the only copy. But branches contend for it and grow it without bound, and it needs its own expiry and calls between metros |
| **The turn's input inside its outcome, with snapshots** | Chosen. Deletion, `store: false`, expiry, packs, the tenant's space and reads from other metros all apply unchanged |

A turn lists every response that it needs, so the next one reads in two rounds. It becomes a snapshot when it needs more than
eight, or one that is older than a tenth of the retention.

## What the first design missed

- A snapshot every eight turns is not enough: a turn that depends on an older one stops working before its own retention ends.
  Hence the age limit, and a batch with a history expires later by that tenth.
- After a stop button, a chatbot refers to a message that was never stored. A 404 would end that chat for good, so it is empty.
- `store` is true by default, so one-shot users would fill their journal share with prompts that nobody continues. A first turn's
  input is dropped once the tenant holds more than is free.

## Cost

Median ms of a whole blocking call over the last 18 turns, alternating between two routers on three etcd replicas, with a nearly
instant fake engine. One run of real processes, on 32 cores at a load average of about 30.

| Conversation | All items sent | `previous_response_id` | `item_reference` |
|---|---|---|---|
| 20 turns of 200 bytes | 38 | 58 | 69 |
| 200 turns of 200 bytes | 45 | 66 | 67 |
| 40 turns of 20 KB | 163 | 176 | 223 |

Each of the up to nine reads fetches a whole pack, so the cost in a metro at its peak is higher. That was not measured.
