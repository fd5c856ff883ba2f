# K158: Nine references, or 4,096 items with `instructions`, were refused

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Nine references to nine conversations got 400 about 64 unrelated responses, a limit that was not documented.

**Cause:** The limit counted the sources that are read ahead, and the limit on messages counted the system message.

**Fix:** The limit is on the bytes that a request needs, not on the number of responses. An engine's request may have one more message than a client's.

**Test:** `tests/api/test_histories.py::test_unrelated_conversations_are_accepted_and_read_in_few_round_trips` and `tests/api/test_responses.py::test_instructions_do_not_count_towards_the_limit_on_items`

**Cost:** A home of 0.7.0 still refuses the 4,097th message.

**Failed attempts:** None.
