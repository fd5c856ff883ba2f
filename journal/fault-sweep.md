# The fault sweep's coverage

**Problem.** The first sweep had one operation for most features, and its model checked bills only for plain answers. Batches had no cancel, expiry, download or second metro.

| Added | |
|---|---|
| Operations | Cancels, reads, repeats and metadata of conversations; chains; downloads; the expiry of files and batches; a batch's cancel; a batch fed by an entry; background and resumed bills; cost queries; availability pay |
| Faults | A call to another router that arrives late. A write that applies just before an outage |
| Checks | Exactly the appended turns and the output file's lines are billed and paid. Another tenant's file is intact. A sum or a download is whole, or an error. Every run ends |

All points of those features take about 40 core-minutes, so the suite runs every third or sixth. They showed one bug, [K2261](bugs/K2261.md).

A late write follows the delete by 10 to 70 s, because each simulated hour takes about a minute. With `SWEEP_LATE_DELAY_S=4000`, creations, additions, turns and uploads kept their models. A file's part that arrives so late stays, unreadable, until the cleaner's next check, at up to four times its delay.

## On release 0.9.0

The frame needs small changes to start that release's server and ledger. With them, 14 operations were run at every point, and 46 of 185 pairs of an operation and a fault failed:

| The model reported | In |
|---|---|
| Deleted text stays, or a deleted conversation, item or file returns | Deletes of responses and conversations, late creations, additions, uploads |
| A turn is lost or doubled, or a damaged conversation cannot be deleted | Turns, additions, deletes |
| A late fetch is not billed, or billed tokens are not paid | Bills, batches |
| A limit of 8 cents ends at 11 | Spend limits in an outage |
| A cost query gives half of the sum | A damaged or missing log entry |
| A damaged download looks complete | Files |

One of those failures, the late fetch, also shows without a fault, and accounts for 13 pairs.
