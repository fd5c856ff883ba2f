# K333: Receipts rewrote packs outside the tenant's share of the journal

**Status:** fixed

**Found by:** a model's reading of the code

**Symptom:** Each late fetch of a closed stream writes a copy of its pack, of up to 4 MB, which etcd keeps until a compaction. Nothing counted or limited
those copies, so one tenant's fetches could fill the journal as its deletes once could. A test of the journal's record logic shows the missing limit;
no full journal was produced.

**Cause:** Only deletes were counted in `JournalSpace.rewrites`.

**Fix:** A receipt that rewrites a pack, or leaves the bill open, counts in a ledger of its own with the same limit. Beyond it the receipt is repeated
later. A complete receipt of an unpacked outcome is not counted: it copies that outcome once.

**Test:** None. Its test was deleted when the archive replaced packs and the routers' logs of deletes.

**Cost:** A receipt that finds no space for 5 minutes is not billed. A fetch that a router of 0.7.0 forwards gets 503 while there is none.

**Failed attempts:** None.
