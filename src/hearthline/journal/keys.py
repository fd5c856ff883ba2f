"""The key prefixes of the journal."""

SESSION = b"session/"
"""By session ID: a `Member`, rewritten by every heartbeat."""

RECORD = b"record/"
"""By request ID: the `Record` of an unfinished request."""

WORK = b"work/"
"""By request ID: the `Work` of an unfinished request."""

OUTCOME = b"outcome/"
"""By request ID: an `Outcome` that is not in a pack."""

PACK = b"pack/"
"""By metro and interval of creation time: encoded outcomes by request ID. See `packs.py`."""

IDEMPOTENCY = b"idempotency/"
"""By `RequestInfo.idempotency_hash`: an `IdempotencyClaim`."""

RECEIPT = b"receipt/"
"""By request ID: a `Receipt` that is not yet in a batch."""

DEFERRED_USAGE = b"deferred-usage/"
"""By request ID: the `DeferredUsage` of an outcome with `is_usage_deferred`, until both expire."""

USAGE_BATCH = b"usage/"
"""By batch number: a list of `UsageRecord`."""

EXPIRY_BATCH = b"expiry/"
"""By batch number: the keys to delete when the batch's retention ends."""

REGISTRY = b"registry"
"""One key: the metro's `Registry`."""

OLD_ROUTER_SEEN = b"old-router-seen"
"""One key: the wall time at which a router that cannot read packs last had a session."""

NEXT_BATCH = b"next-batch"
"""One key: the number of the next batch."""
