# K104: An exception in an effect stranded its request and closed a shared link

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Deeply nested JSON raised `RecursionError` after the phase had changed. The request never ended, and other tenants' streams on the link
restarted.

**Cause:** Nothing caught an effect's exception, and the only limit on nesting was the interpreter's stack.

**Fix:** An exception in an effect or a callback ends that request with `internal_error`. If even that fails, the router gives the request up and a
sweep adopts it. A body that is nested more than 128 levels deep gets 400.

**Test:** `tests/simulator/test_acknowledgements.py::test_exception_in_an_effect_strands_no_request`, and
`tests/api/test_responses.py::test_nesting_is_limited_before_the_submission`

**Cost:** One pass over each decoded body.

**Failed attempts:** None.
