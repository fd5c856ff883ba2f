# K106: An error event took the number of a delta

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A client that resumed a Responses stream at the number of a transient `error` event lost the delta that every replay has under that
number.

**Cause:** The renderer numbered the error as the next event.

**Fix:** An error that is not the outcome repeats the number of the last event, so a resume at it continues with the first missing one.

**Test:** `tests/api/test_responses.py::test_resume_at_the_number_of_a_transient_error_loses_no_event`.
`test_abandonment_is_an_error_even_before_the_resume_position` expected the old number, and now expects the new one.

**Cost:** Two consecutive events of such a stream have one number.

**Failed attempts:** Omitting the number was rejected: OpenAI's schema requires it, and a client that validates events could then ignore the error.
