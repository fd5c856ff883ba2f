# K254: A home's log quotes customers' messages

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A replayed tool call with truncated `arguments` got 400, and its text appeared in the watchdog's log. A schema whose grammar fails is
logged too.

**Cause:** `_read_output` in `node/watchdog/managed_engine.py` logs every line of the engine, whose errors quote the request.

**Test:** `tests/known_issues/test_client_finds.py::test_log_of_a_managed_engine_holds_no_text_of_a_request`
