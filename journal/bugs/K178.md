# K178: A home with a slow clock was refused after its issuer's revocation

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A home that had renewed with a clock over 5 minutes behind was refused once its issuer was revoked.

**Cause:** It kept the first certificate until that was valid, but went on requesting others, which evicted its fingerprint from the four that the
registry keeps.

**Fix:** While it waits for a certificate, it requests no other. It discards one that would become valid only after its present one has expired and
more than a day from now.

**Test:** `tests/operations/test_homes.py::test_home_with_a_slow_clock_installs_the_only_certificate_that_it_requested`.

**Cost:** The fix is in the agent, so a home needs this release.

**Failed attempts:** None.
