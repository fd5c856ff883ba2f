# K1: A router that had discarded its histories still counted as a witness

**Status:** fixed.

**Found by:** the project's records.

**Symptom:** After its endpoints were renamed, a rolled-back disk voted and erased 60 requests.

**Cause:** A supervisor counted any answer from a router's machine, also an empty one.

**Fix:** A router that starts without its state says so, until a voter has sent it the histories. A bare majority does not count it, unless one of its supervisors has stayed up since it voted,
and so still knows what it witnessed beside the routers. We kept that exception because an existing test requires service in that case; what it leaves open is [K3](K3.md).

**Test:** `tests/journal/replicas/test_witnesses.py`.

**Cost:** If every replica has restarted and every router has lost its state, a start needs all replicas, or `force-recovery`.

**Failed attempts:** None.
