# K54: Work that went on after its connection closed outlived a cut

**Status:** fixed, together with [K277](K277.md)

**Found by:** the project's records

**Symptom:** An engine without a gauge computed for as long as it liked after a cut.

**Cause:** A closed connection counted as evidence of a stop.

**Fix:** Such a call frees its slot, but the shared record keeps it as unverified. The watchdog and the stop timer count it until a gauge reads 0 or the process is replaced. No timeout ends it.

**Test:** `tests/node/test_unseen_work.py`. The case `clean without gauge` of `test_enforcement.py` asserted that no signal is sent, and now asserts the suspension.

**Cost:** After one cancel, an engine without a gauge, such as Ollama, is suspended at each cut that covers no slot. [K283](K283.md) and [K31](K31.md) have the costs in a partial cut.

**Failed attempts:** None.
