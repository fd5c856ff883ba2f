# K1377: `applied` was reported for a metro with another object store

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `key revoke` exited 0, and the key kept working in one metro.

**Cause:** Any longer log confirmed a change, and metros never compared their stores.

**Fix:** The command compares the hash of the log up to its own entry. A journal refuses its first store if other metros answer and none uses it, and `status` fails if two metros' stores differ.

**Test:** `tests/registry/test_confirmation.py`

**Cost:** A router of 0.9.0 cannot confirm an entry that a later one has followed, so the command then exits 1, and is repeated.
