# Operations that verify their result

Release 0.9.0 had many bugs of one kind: a command or a router took a name or a number for proof. An address stood for a metro, an entry's number for its content, and an identity for a store's history.

## What is compared now

| Claim | Before | Now | Bug |
|---|---|---|---|
| This peer is that metro | Its address | The metro in its certificate, for each call | [K1202](bugs/K1202.md) |
| That metro has my change | The log's length | The log's hash up to the change | [K1377](bugs/K1377.md) |
| This is the journal's store | Its identity | Also a count of the routers' stops | [K1385](bugs/K1385.md) |
| This admin key is valid | The last registry read | A read within 2 s | [K1381](bugs/K1381.md) |
| No metro can serve this | Three refusals | The limits that each metro reports | [K1525](bugs/K1525.md) |

## An outdated copy of the object store

- **Require the last archived log entry.** It needs no new data, but misses a copy that lacks only conversations, files or deletes.
- **Count writes.** A count that follows each router's writes within 2 s costs up to 43,200 writes a day for each router, in both stores.
- **Count stops (chosen).** A move needs a stop, and a copy is complete only if it follows the last one. That costs four calls for each stop, and nothing in service. It misses routers that were killed.

## A replaced admin token

A rule that a token never returns to the signer list would have invalidated entries of existing logs at their next replay. So the token is revoked in the trust list, whose revocations machines already refuse to lose. Each takes one of its 10,000 entries. See [K1375](bugs/K1375.md).

## A revocation without the object store

The log is in that store, so an outage prevented every revocation. Making the journals a second log would have needed a merge for every kind of change. A key's revocation commutes with all others, so only that change is stored in each metro's journal, and relayed to the log later. See [K1601](bugs/K1601.md).

## A renamed metro

- **Refuse a renaming.** It is the smallest change, but the earlier releases allowed it.
- **Record the names in the registry.** Every metro would learn them, but routers of 0.9.0 refuse a new kind of change.
- **Record them beside the metro's archive (chosen).** A metro that was never renamed makes one more journal read for each process, and one more object read for each new journal. Other metros cannot forward its earlier IDs ([K1608](bugs/K1608.md)).

None of these costs was measured with a benchmark. They are counts of calls.
