# K283: A partial cut stops all streams of an engine without a gauge

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With `watts_per_slot`, a cut to one slot ended every stream of an Ollama, and the owner's engine stayed suspended for the whole cut.

**Cause:** Since [K54](K54.md), a cancel records all of the engine's calls as unverified, even those that then finish. Only a restart lowers that count, and a suspension stops the whole engine.

**Fix:** None.

**Test:** `tests/known_issues/test_homes.py`

**Cost:** None.

**Failed attempts:** None was run. Counting only the cancelled calls needs the sum of [K277](K277.md), or more work would escape the lease.
