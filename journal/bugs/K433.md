# K433: an integer beside a letter was still truncated

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After `ID` or an escaped newline, or before `L`, 1234567890123456789 became 1234567890123456, with 200.

**Cause:** The search for long integers (K415) skipped digits beside a letter.

**Fix:** The bounds no longer depend on the messages.

**Test:** `test_long_integer_is_found_beside_other_characters` in `tests/node/test_long_integers.py`

**Cost:** None.

**Failed attempts:** None.
