# K167: `key rotate` left an earlier key valid everywhere

**Severity:** wrong

**Issue:** `key rotate` leaves a key from a router's file, or from journal format 1, valid if the command reaches no metro that has it, and those metros are not upgraded yet

**Workaround:** Send the command to every metro

**Status:** partly fixed. A key of unknown age stays valid if the rotation reaches no metro that has it, and precedes those metros' upgrade.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test

**Symptom:** A key that the rotating metro had not received stayed valid in all metros, although the command exited 0.

**Cause:** Only the results of a rotation were replicated, and it revoked only the keys that its metro had.

**Fix:** A rotation is an entry of its own, and a key has its creation time, which is later than every rotation that its metro knew. A router that has
both revokes a key from before the rotation, and stores that as an ordinary revocation, which 0.7.0 obeys too. In format 2, a metro's first router gives each key
of unknown age, from a router's file or from format 1, the current time. That is an upper bound, so it never revokes a key that is newer than the rotation.

**Test:** `tests/operations/test_registry_merges.py::test_rotation_revokes_an_earlier_key_that_its_metro_missed_and_keeps_a_later_one`, and
`tests/simulator/test_registry_staleness.py::test_rotation_in_another_metro_revokes_only_an_earlier_configured_key`.

**Cost:** Commands that did not see each other are ordered by wall clocks. One more write for each key of unknown age.

**Failed attempts:** Treating such keys as old was rejected: a new metro's seed could then revoke a key that is newer than the rotation, permanently
and everywhere.
No fix is possible for the rest: an earlier release stores the same bytes for a key from before the rotation and one from after it.
