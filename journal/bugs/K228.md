# K228: A panel's interim reply extends the lease

**Status:** open

**Found by:** an independent model-run test

**Symptom:** The panel sent `102 Processing`, answered after 0.9 s and fell silent. A stream ran for 3.25 s after that request, instead of under 3 s.

**Cause:** `_Response` in `node/http.py` takes a 1xx reply as complete and keeps the connection, so a later poll reads the answer and counts the lease
from its own start.

**Test:** `tests/known_issues/test_client_finds.py::test_answer_after_an_interim_reply_is_not_taken_for_the_next_polls`
