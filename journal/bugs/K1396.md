# K1396: retiring a journal authority pauses writes three times

**Status:** partly fixed

**Rank:** 3

**Issue:** `push --restart` after `rotate-authority retire` of a journal authority stops the journal's writes once, for 1 to 6 s

**Workaround:** Do it at a quiet time

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A holder of the old authority may know the secret of the peer epoch, so that must change. etcd reads its peers' authority only at its start, so every replica restarts it at once.

**Test:** `tests/journal/test_credentials.py`

**Failed attempts:** The epoch now advances only once no replica trusts the old authority, instead of at each replica's restart. That leaves one pause of three: 3.5 s in one run on real processes.
etcd reloads certificates, as [a restart](../replica-restarts.md) uses, but no authority. Trusting two epochs at once would take two more rolling restarts, and would open the gate that keeps a forked replica out.
