# K485: the check of long integers passed a truncated copy and failed a whole one

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With zod's bounds of 2^53 - 1, a call had 1234567890123456 for 1234567890123456789, with 200. The next of a prompt's timestamps of 19 digits got `invalid_output`. It was never released.

**Cause:** The last fix of [K415](K415.md) replaced the search for truncated copies with a test of the agent's own limits alone.

**Fix:** If a schema has a bound of 16 or more digits, the start of a longer integer of the request is a violation again. An integer at a limit counts as whole if the request has one with the same length and first four digits, and none that it truncates.

**Test:** `test_copy_that_the_schemas_own_long_bound_truncates_fails_the_answer` and `test_integer_near_one_of_the_request_is_served_unless_it_is_a_truncated_copy` in `tests/node/test_long_integers.py`

**Cost:** With such a bound, an intended conversion from nanoseconds to microseconds is a violation. A computed integer above the limit is truncated unnoticed if its first four digits match by chance.

**Failed attempts:** None.
