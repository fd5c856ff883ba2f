# K680: A client that resets its connection before it acknowledges a reply does not pay for it

**Severity:** limit

**Issue:** A client that resets its connection just after a reply does not pay for the unacknowledged part, whose `store: false` text stays

**Workaround:** Use the generated load balancer

**Details:** A client that reads the end of a reply and resets the connection before its TCP has acknowledged it, which takes up to 40 ms, does not pay for that part. For a short call without a stream that is the whole answer. Its `store: false` text is then kept until it expires.

**Status:** open

**Found by:** reasoning, in the design of [acknowledged delivery](../acknowledged-delivery.md)

**Why it remains:** The router cannot tell this from a reply that never arrived. A NAT that has dropped an idle mapping also answers the reply with a reset and no acknowledgement.
Counting that as a delivery would bill the lost answer and erase its `store: false` text. Whatever a protocol sends last can be lost, so one side must bear the doubt, and here the operator does.

**Test:** None. `tests/api/test_acknowledgements.py` shows that an ordinary close, which acknowledges, counts as a delivery.
