# K349: Keys ran twice if the first forwarding table omitted their metro

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro accepted a keyed request before the fleet had a table. It then had weight 0 in `forwarding_weights`, or was down during the first `forwarding set`. A repeat through another metro ran and was billed again.

**Cause:** The fix of [K302](K302.md) left such a metro out of the table, on the assumption that it had no journal yet. No owner asks a metro that the table does not name.

**Fix:** That part is undone: the seed and the first `forwarding set` name every metro, as in 0.7.0. A metro that joins an existing table is the open part of [K202](K202.md).

**Test:** `tests/simulator/test_keys.py::test_key_runs_once_while_metros_join`

**Cost:** K302 is open again for the first table: keyed requests get 503 until each of its metros has answered, or is declared lost.

**Failed attempts:** None.
