# K390: A partition duplicates a generation if its adopter had been down

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A router was stopped, the other was cut off together with a home, and the first started again. Two attempts computed for 30 s, and the client got over 900 tokens of the abandoned one.

**Cause:** The lease of [K111](K111.md) is renewed while a home hears from every router. That number comes from the newest directory, which lists only routers with a session.

**Fix:** None. A slow journal must first become distinguishable from an absent one: a router would report the age of each heartbeat that commits, however late. A router that the home has never known would remain.

**Test:** The expected failure in `tests/known_issues/test_unknown_adopter.py`

**Cost:** None.

**Failed attempts:** Commit fbda278 made a home require the largest number of routers of the last 24 hours. It fixed this case, caused the worse [K428](K428.md), and was undone.
