# K1600: a metro that was down lacks the copies of that time's claims

**Status:** fixed

**Rank:** 2

**Found by:** reading, with [K1204](K1204.md)

**Cause:** With two metros one decides each key, and the copy for the other is sent once. A metro's archived claims are readable only with its own credential.

**Test:** `test_standby_metro_knows_the_keys_from_its_own_outage` and the two tests of copies in `tests/simulator/test_key_voters.py`

**Fix:** In a fleet of two metros, a background job follows the other metro's archive log, which names each request that has won a key. It stores those claims, with their ages, and keeps its position in the journal. A claim that the other metro has not received before a loss is [K640](K640.md).

**Cost:** The other metro reads each key once more, and the job reads each entry of the log. It is overdue while the other metro is down, or still runs release 0.9.0.
