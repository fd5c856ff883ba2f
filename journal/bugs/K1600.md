# K1600: a metro that was down lacks the copies of that time's claims

**Status:** open

**Rank:** 2

**Issue:** In a fleet of two metros, a key can run again if one metro was down at its first call, and the other is declared lost within a day

**Workaround:** Add an entry as a third metro

**Found by:** reading, with [K1204](K1204.md)

**Cause:** With two metros one decides each key, and the copy for the other is sent once. A metro's archived claims are readable only with its own credential.

**Test:** `tests/simulator/test_key_voters.py`

**Failed attempts:** None.
