"""The keys of the journal."""

FORMAT_VERSION = 3
PREFIX = b"3:"
"""The journal's format. A router of an earlier format finds none of these keys."""

SESSION = PREFIX + b"session/"
"""A `Member`, by session ID. Every heartbeat rewrites it."""

EPOCH = PREFIX + b"epoch/"
"""Two keys for each session, by its ID. Only their revisions matter. See `epochs.py`."""

ROSTER = PREFIX + b"roster"
"""One key: the `RosterEntry` of each router that the metro should have, by its ID."""

SPACE_COUNTS = PREFIX + b"space-counts/"
"""The `SavedCounts` of a router with a large tenant, by router ID."""

CLOCK = PREFIX + b"clock"
"""One key: the `ClockReading` that defines journal time."""

GENERATION = PREFIX + b"generation"
"""One key: the `Generation`, which is rewritten after each restore."""

MIGRATION = PREFIX + b"migration"
"""One key: the migrator's heartbeat. While it exists, nothing may move to the object store."""

OBJECT_STORE = PREFIX + b"object-store"
"""One key: the identity of the object store that this journal depends on."""

STOP_COUNT = PREFIX + b"stop-count"
"""One key: the `StopCount` that the object store must have reached."""

TAKEOVER = PREFIX + b"takeover"
"""One key: rewritten when a router takes a request from a live owner that it cannot tell."""

RECORD = PREFIX + b"record/"
"""The `Record` of an unfinished request, by request ID."""

WORK = PREFIX + b"work/"
"""The `Work` of an unfinished request, by request ID."""

EARLY_DELIVERY = PREFIX + b"received/"
"""The `Delivery` of an unfinished request until its bill exists, by request ID."""

ABANDONED_OUTPUTS = PREFIX + b"abandoned/"
"""The `AttemptOutput` values of an unfinished request, by request ID."""

OUTCOME = PREFIX + b"outcome/"
"""An `Outcome`, by request ID."""

TEXT = PREFIX + b"text/"
"""The `Outcome` of a `store: false` request, which hides its tombstone, by request ID."""

TEXT_EXPIRY = PREFIX + b"text-expiry/"
"""The `TEXT` keys to delete, by journal time."""

ERASURE = PREFIX + b"erasure/"
"""The `ErasureIntent` of a delete that has not yet committed its tombstone, by request ID."""

CLAIM = PREFIX + b"claim/"
"""A `StoredClaim` that has not been archived, by the digest of its idempotency key."""

CLAIM_FILTER = PREFIX + b"claim-filter/"
"""The fingerprints of archived claims, by the first two bytes of their digests."""

CLAIM_INDEX = PREFIX + b"claim-index/"
"""The `SliceIndex` of the objects that hold archived claims, by slice of the digests."""

CLAIM_STATE = PREFIX + b"claim-state"
"""One key: the `TableState` of the claims."""

CLAIM_COPIES = PREFIX + b"claim-copies"
"""One key: the `CopyPosition` up to which this metro has the claims of the others' requests."""

CONVERSATION_COPY = PREFIX + b"conversation/"
"""The turns of an active conversation, by its root's request ID. See `conversations.py`."""

CONVERSATION_BLOCK = PREFIX + b"conversation-block/"
"""A mark that prevents a copy for a while after a turn's delete, by the root's request ID."""

CONVERSATION_EXPIRY = PREFIX + b"conversation-expiry/"
"""A copy's or a block's key, to be deleted unless it was written again, by journal time."""

OWED_TURN = PREFIX + b"owed-turn/"
"""The `OwedTurn` of a completed turn that its conversation may still lack, by request ID."""

OWED_OUTCOME = PREFIX + b"owed-outcome/"
"""A copy of an owed turn's `Outcome`, which does not expire, by request ID."""

BILL = PREFIX + b"bill/"
"""The `StoredBill` of a finished request until it is closed, by request ID."""

RATE_WINDOW = PREFIX + b"rate-window/"
"""The recent use of a limit per minute that this metro coordinates, by TENANT/UNIT/SCOPE."""

SPEND_LEDGER = PREFIX + b"spend-ledger/"
"""The `SpendState` of a spend limit that this metro coordinates, by TENANT/SCOPE."""

QUEUE = PREFIX + b"queue/"
"""The `Delivery` of each request whose bill needs an update, by journal time. See `queue.py`."""

ARCHIVE_POSITION = PREFIX + b"archive-position"
"""One key: the `ArchivePosition`, on which each write of an archiver is conditional."""

ARCHIVED = PREFIX + b"archived/"
"""The `ExpiringKeys` of a log entry's outcomes that the journal still has, by entry number."""


REGISTRY_HEAD = PREFIX + b"registry-cache/head"
"""One key: the `CacheHead` of the metro's copy of the registry."""

REGISTRY_SNAPSHOT = PREFIX + b"registry-cache/snapshot/"
"""A page of the registry's tables, by slot and index."""

REGISTRY_TAIL = PREFIX + b"registry-cache/tail/"
"""The entries of the registry log that follow the snapshot, by number."""

REGISTRY_WRITER = PREFIX + b"registry-cache/writer"
"""One key: rewritten by the router that starts a snapshot, which stops any earlier writer."""

BATCH_SECRET = PREFIX + b"batch-secret"
"""One key: the secret that encrypts the API keys of unfinished batches in the object store."""

CORRUPT = PREFIX + b"corrupt/"
"""Billing data that could not be decoded, kept for the operator, by its original key."""

COMPACTION_DUE_TIME = b"\0compacted-at"
"""One key, only in etcd: the wall time before which no client starts a periodic compaction."""

REVISION = b"\0revision"
"""One key, only in etcd: the last put of each batch, with the checksum of each key that it may
delete."""
