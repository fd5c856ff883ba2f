# K1010: Rare cases in which a conversation does not have a turn

**Severity:** wrong

**Issue:** After an outage and a router's exit, a turn is dropped if nobody reads its conversation within the retention, and a refused keyed turn can outlive the conversation's delete

**Workaround:** Read a conversation within 30 days of its last turn. Repeat a keyed turn until it has an answer

**Details:** A keyed turn that got a 503 may still be appended. No call appends a turn that nobody receives, or whose key is revoked while it runs in another metro. After an outage, the router retries an append ([K1012](K1012.md)), or a refused keyed turn's listing ([K1100](K1100.md)).
It has up to 10,000 such retries in memory, and its exit loses them. A refused keyed turn then expires as usual, unless a repeat erases it.

**Status:** open

**Found by:** the design of [conversations](../conversations-api.md#which-turns-belong-to-it)

**Why it remains:** An idempotency key has one request, so a failed write cannot refuse it. Durable retries would need a queue in the journal, and a way to act in another metro without the client's key.

Two more cases follow from the bounds. If concurrent additions leave no capacity for a running turn, it completes but stays pending, and further turns get 400 until items are deleted. A page of items that follows a deleted item gets 400.

**Failed attempts:** None was built.
