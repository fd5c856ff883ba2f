# K347: Routers merged the registry of a backup that they refused

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An operator restored another metro's backup, and then the right one. The foreign API keys and revocations stayed, and spread to every metro.

**Cause:** Only the session and the usage export checked the journal's metro. The registry's copy, the stored roster and the journal's maintenance need no session, so they read the refused journal and wrote to it. The copy never loses an entry, so it wrote the foreign ones back after the right restore.

**Fix:** Those parts, and the registry's verification, use a `CheckedStore`. It passes a result only after the metro has been checked under that result's cluster ID. A refusing router now writes only its own session key.

**Test:** `tests/simulator/test_foreign_journal.py`.

**Cost:** A few more reads after a restore.

**Failed attempts:** A separate read at each start shifted the simulator's random sequence, as in [K91](K91.md). The first transaction now carries it.
