# K107: One faulty engine failed a valid request for good

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An unterminated line of over 4 MiB gave a final `output_too_large` at the first attempt.

**Cause:** One home's word sufficed.

**Fix:** It counts as a refusal that needs a second home, unless the router itself has received half of the limit.

**Test:** `tests/router/test_request_state.py::test_output_limit_needs_a_second_node_unless_the_router_has_seen_the_output`

**Cost:** None measured.

**Failed attempts:** None.
