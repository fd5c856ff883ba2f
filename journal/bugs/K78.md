# K78: The testbed's checker allowed more than the promises

**Issue:** On real processes, the testbed's checker allows a refusal 0.25 s more than P4 does

**Status:** partly fixed. The simulator is strict, but real processes keep a tolerance.

**Rank:** check

**Found by:** the project's records

**Symptom:** It passed a refusal after 1.05 s, any late refusal near a pause, and duplicate generations.

**Cause:** One tolerance served real and simulated runs, and duplicates were only counted.

**Fix:** A duplicate violates P2 unless its engine ignored a cancel. A pause only postpones the start of a refusal's limit. In a simulation a refusal gets 5 ms for its transit,
and a start 0.2 s and one round trip. Real processes keep 0.25 s, because a client cannot see when a router reads its call, so their runs do not establish 800 ms. A late first token stays a figure, since P4 promises a prediction.

**Test:** The last three tests of `tests/testbed/test_checker.py`

**Cost:** None.

**Failed attempts:** None.
