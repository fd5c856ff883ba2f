"""The keys of the journal. Those marked "format 2" are never written in format 1."""

SESSION = b"session/"
"""By session ID: a `Member`, rewritten by every heartbeat."""

ROSTER = b"roster"
"""Format 2, one key: the `RosterEntry` of each router that the metro should have, by its ID."""

CLOCK = b"clock"
"""One key: the `ClockReading` that defines journal time."""

GENERATION = b"generation"
"""One key: the `Generation`, which is rewritten after each restore."""

OBJECT_STORE = b"object-store"
"""One key: the identity of the object store that this journal depends on."""

TAKEOVER = b"takeover"
"""One key: rewritten when a router takes a request from a live owner that it cannot tell."""

RECORD = b"record/"
"""By request ID: the `Record` of an unfinished request."""

WORK = b"work/"
"""By request ID: the `Work` of an unfinished request."""

EARLY_RECEIPT = b"received/"
"""By request ID: the furthest `Receipt` of an unfinished request, for its next owner."""

ABANDONED_OUTPUTS = b"abandoned/"
"""Format 2, by request ID: the `AttemptOutput` values of an unfinished request."""

OUTCOME = b"outcome/"
"""By request ID: an `Outcome` that is not in a pack."""

PACK = b"pack/"
"""By metro and interval of creation time: encoded outcomes by request ID. See `packs.py`."""

TEXT = b"text/"
"""Format 2, by request ID: the `Outcome` of a `store: false` request, which hides its tombstone."""

TEXT_EXPIRY = b"text-expiry/"
"""By journal time: the `TEXT`, `ABANDONED_OUTPUTS` or, in format 1, `OUTCOME` keys to delete."""

IDEMPOTENCY = b"idempotency/"
"""By `RequestInfo.idempotency_hash`: an `IdempotencyClaim` that is not in a bucket."""

CLAIM_BUCKET = b"claims/"
"""Format 2, by the first bytes of that hash: the claims of batched outcomes. See `claims.py`."""

PENDING_USAGE = b"receipt/"
"""By request ID, with the suffix `/late` or `/delivery` for `is_delivery`: a `PendingUsage`."""

USAGE_BATCH = b"usage/"
"""By batch number: a `UsageBatch`, or in format 1 a list of `UsageRecord`."""

EXPIRY_BATCH = b"expiry/"
"""By batch number: an `ExpiryBatch`."""

NEXT_BATCH = b"next-batch"
"""One key: the `BatchPosition` of the next batch, or in format 1 its number."""

EXPORTED_CLUSTER = b"exported-cluster"
"""One key: the cluster ID under which usage was last acknowledged."""

REGISTRY_ENTRY = b"registry/"
"""Format 2, by shard, kind and name: a `RegistryEntry`."""

REGISTRY_LOG = b"registry-log/"
"""Format 2, by sequence number: the entries that one of the latest changes wrote."""

REGISTRY_HEAD = b"registry-head"
"""Format 2, one key: the position of the latest change."""

CORRUPT = b"corrupt/"
"""By original key: billing data that could not be decoded, kept for the operator."""

COMPACTION_DUE_TIME = b"\0compacted-at"
"""One key, only in etcd: the wall time before which no client starts a periodic compaction."""

FORMAT_1_REGISTRY = b"registry"
"""One key: the whole registry. Format 2 keeps the key with version byte 2, on which a router of
release 0.6.0 exits. Without the key, that router would accept the revoked keys in its file."""

FORMAT_1_DEFERRED_USAGE = b"deferred-usage/"
"""By request ID: the `DeferredUsage` of an outcome with `has_deferred_usage`, until its expiry."""
