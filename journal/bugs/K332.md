# K332: A conversation that changed metro ended with the first metro's retention

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A turn ran in another metro than its parent, after `forwarding set --tenant` or without a table. Once the parent had expired, the turn could be fetched, but continuing it gave `previous_response_not_found`.

**Cause:** A young parent was only named in the turn's history. That is sound only in one journal, which keeps the parent for a margin beyond the turn.

**Fix:** The entering router determines the turn's metro first, and stores a snapshot if any source is elsewhere. If the table then moves a keyed turn to another metro, the client gets 503 `table_changed`, and its repeat builds the history again.

**Test:** `tests/metros/test_moved_conversations.py`

**Cost:** One more copy of the conversation at each change of metro.

**Failed attempts:** None. Comparing the two retentions was rejected, because the entering router does not know the target's, and the parent's metro can also be lost.
