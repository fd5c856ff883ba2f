# K174: Concurrent rotations revoked both new keys

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Two operators rotated one tenant's key at once. Both commands exited 0, and no key was valid.

**Cause:** Each metro applied them in its own order, and revocations win.

**Fix:** The command reads the clock of the first router that answers, and sends that time to every metro, so all have one order. A metro refuses a rotation that
began before the one that it has applied, and that command exits 1. The time travels in the URL's query, which 0.7.0 ignores. See [K167](K167.md).

**Test:** `tests/registry/test_changes.py::test_only_a_new_rotation_revokes_a_later_key`. The registry log now orders all rotations.

**Cost:** One more call for each command. The order needs the routers' clocks within 60 s of each other, which the required NTP gives: a router ignores a time that is
further ahead. Commands and routers of 0.7.0 know no order.

**Failed attempts:** The first fix sent the command's own time, which routers ignored if it was over 60 s from theirs.
