# Late bills, and pay that follows the log

**Problem.** A bill closed after a timeout, although its answer could still be fetched ([K1270](bugs/K1270.md)) or its tokens were still being counted ([K1276](bugs/K1276.md)). The pay for it then waited in one router's memory ([K1271](bugs/K1271.md)).

| Decision | Instead of | Cost |
|---|---|---|
| A bill whose answer is stored and unread moves to `ledger/METRO/bills/`, where a delivery still raises it. Each change is a new object, so a late write cannot undo a payment | Keeping it in the journal for up to 30 days, where closed streams would use the quota | One object for each such answer, and a read for each late delivery |
| A count that takes over 3 s continues, and then corrects the bill and the pay | Delaying the outcome without a bound. A wait of 0.25 s was tried, but an archiver of release 0.9.0 drops the correction ([K1728](bugs/K1728.md)) | A request can have more than one adjustment |
| The archiver writes an entry's pay under a name that the entry determines, before its position passes that entry | A second reader of the log with its own cursor, which could pay again for what release 0.9.0 has paid | One more object for each entry that has pay |
| Pay for a neighbour's homes waits in `ledger/METRO/outbox/` | Memory ([K1284](bugs/K1284.md)) | A listing by the ledger's job |

In one rolling upgrade from release 0.9.0, with two metros of two real routers, 6,850 output tokens were billed and 6,850 were paid.
