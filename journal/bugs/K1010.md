# K1010: Rare cases in which a conversation does not have a turn

**Severity:** limit

**Issue:** A keyed turn that got a 503 still runs, and may be appended without a repeat. If its router then exits during the outage, only a repeat lets the conversation's delete erase it. A turn that nobody receives or reads within its retention is dropped

**Workaround:** Repeat a keyed turn until it has an answer. Fetch each background turn

**Status:** open

**Found by:** the design of [conversations](../conversations-api.md#which-turns-belong-to-it)

**Why it remains:** An idempotency key has one request, so a failed write cannot refuse it. The router that retries its listing ([K1100](K1100.md)) has it only in memory, with its client's key. Otherwise it expires with the response. Appending a turn without any call would need a queue in the journal.

Two more cases follow from the bounds. If concurrent additions leave no capacity for a running turn, it completes but stays pending, and further turns get 400 until items are deleted. A page of items that follows a deleted item gets 400.

**Failed attempts:** None was built.
