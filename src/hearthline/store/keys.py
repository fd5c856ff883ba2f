"""The keys of the journal."""

FORMAT_VERSION = 3
PREFIX = b"3:"
"""The journal's format. A router of an earlier format finds none of these keys."""

SESSION = PREFIX + b"session/"
"""By session ID: a `Member`, rewritten by every heartbeat."""

ROSTER = PREFIX + b"roster"
"""One key: the `RosterEntry` of each router that the metro should have, by its ID."""

CLOCK = PREFIX + b"clock"
"""One key: the `ClockReading` that defines journal time."""

GENERATION = PREFIX + b"generation"
"""One key: the `Generation`, which is rewritten after each restore."""

MIGRATION = PREFIX + b"migration"
"""One key: the migrator's heartbeat. While it exists, nothing may move to the object store."""

OBJECT_STORE = PREFIX + b"object-store"
"""One key: the identity of the object store that this journal depends on."""

TAKEOVER = PREFIX + b"takeover"
"""One key: rewritten when a router takes a request from a live owner that it cannot tell."""

RECORD = PREFIX + b"record/"
"""By request ID: the `Record` of an unfinished request."""

WORK = PREFIX + b"work/"
"""By request ID: the `Work` of an unfinished request."""

EARLY_DELIVERY = PREFIX + b"received/"
"""By request ID: the `Delivery` of an unfinished request, until its bill exists."""

ABANDONED_OUTPUTS = PREFIX + b"abandoned/"
"""By request ID: the `AttemptOutput` values of an unfinished request."""

OUTCOME = PREFIX + b"outcome/"
"""By request ID: an `Outcome`."""

TEXT = PREFIX + b"text/"
"""By request ID: the `Outcome` of a `store: false` request, which hides its tombstone."""

TEXT_EXPIRY = PREFIX + b"text-expiry/"
"""By journal time: the `TEXT` keys to delete."""

ERASURE = PREFIX + b"erasure/"
"""By request ID: the `ErasureIntent` of a delete that has not yet committed its tombstone."""

CLAIM = PREFIX + b"claim/"
"""By the digest of an idempotency key: a `StoredClaim` that has not been archived."""

CLAIM_FILTER = PREFIX + b"claim-filter/"
"""By the first two bytes of that digest: the fingerprints of archived claims."""

CLAIM_INDEX = PREFIX + b"claim-index/"
"""By slice of those digests: the `SliceIndex` of the objects that hold archived claims."""

CLAIM_STATE = PREFIX + b"claim-state"
"""One key: the `TableState` of the claims."""

CONVERSATION_COPY = PREFIX + b"conversation/"
"""By the root's request ID: the turns of an active conversation. See `conversations.py`."""

CONVERSATION_BLOCK = PREFIX + b"conversation-block/"
"""By the root's request ID: exists for a while after a turn's delete, and prevents a copy."""

CONVERSATION_EXPIRY = PREFIX + b"conversation-expiry/"
"""By journal time: a copy's or a block's key, to be deleted unless it was written again."""

BILL = PREFIX + b"bill/"
"""By request ID: the `StoredBill` of a finished request, until it is closed."""

QUEUE = PREFIX + b"queue/"
"""By journal time: the `Delivery` of each request whose bill needs an update. See `queue.py`."""

ARCHIVE_POSITION = PREFIX + b"archive-position"
"""One key: the `ArchivePosition`, on which each write of an archiver is conditional."""

ARCHIVED = PREFIX + b"archived/"
"""By number of a log entry: the `ExpiringKeys` of its outcomes, which the journal still has."""


REGISTRY_HEAD = PREFIX + b"registry-cache/head"
"""One key: the `CacheHead` of the metro's copy of the registry."""

REGISTRY_SNAPSHOT = PREFIX + b"registry-cache/snapshot/"
"""By slot and index: a page of the registry's tables."""

REGISTRY_TAIL = PREFIX + b"registry-cache/tail/"
"""By number: the entries of the registry log that follow the snapshot."""

REGISTRY_WRITER = PREFIX + b"registry-cache/writer"
"""One key: rewritten by the router that starts a snapshot, which stops any earlier writer."""

BATCH_SECRET = PREFIX + b"batch-secret"
"""One key: the secret that encrypts the API keys of unfinished batches in the object store."""

CORRUPT = PREFIX + b"corrupt/"
"""By original key: billing data that could not be decoded, kept for the operator."""

COMPACTION_DUE_TIME = b"\0compacted-at"
"""One key, only in etcd: the wall time before which no client starts a periodic compaction."""

REVISION = b"\0revision"
"""One key, only in etcd: the last put of each batch, with the checksum of each key that it may
delete."""
