# K640: A key can run again if its request and every copy of its claim are lost

**Rank:** 2

**Issue:** An `Idempotency-Key` runs again if its request and every copy of its claim are lost

**Workaround:** Run three or more metros

**Status:** open

**Found by:** the design's review

**Symptom:** It needs the loss of a journal within about 2 s of the request's end, or during an outage of the object store.
In a model-run load with random faults, 2 of 716 keys ran again. By the times of its faults, one voter was cut off at their first calls, the second then lost its journal, and the third was declared lost.
One of the two requests was in the lost metro's archive, which no other metro reads. Sending a voter its missed claims, as fleets of two metros do ([K1600](K1600.md)), could have saved that key. Larger fleets do not, and that was not tried.
Another run declared three of five metros lost, after a fourth had lost its journal. 12 of 720 keys ran again. The four that were examined had no voter in the fifth metro.

**Cause:** A fleet of one metro has one copy of a claim until the archive has the request. In a fleet of three or more, both voters of the majority must lose their journals too.

**Why no complete fix exists:** If nothing that survives knows of the key, its repeat equals a first call. Writing each claim to the object store before the acknowledgement would make every keyed
request depend on that store. The first request's usage is lost with it, so the key is still billed once.
In the expected failure the store is down at the first call, so only a refusal of every keyed request during its outages would pass. That would trade a rare second run for a certain outage.

**Test:** `tests/simulator/test_keys.py` covers the cases in which a copy survives, and `tests/simulator/test_recovery_limits.py` has the expected failure.
