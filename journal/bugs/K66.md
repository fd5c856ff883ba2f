# K66: No test has run on etcd 3.6

**Status:** open

**Found by:** the project's records

**Symptom:** Replicas accept that version. [The manual](../../docs/journal.md) says which versions were tested.

**Cause:** The tests install Debian's etcd 3.4.

**Fix:** None.

**Test:** None.

**Failed attempts:** On a third-party build of 3.5.1, about 20 replica tests fail, for unknown reasons.
