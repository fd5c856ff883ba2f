# K1090: The delete of an expired or lost response left its items

**Status:** fixed, except for turns that release 0.9.0 has appended ([K1620](K1620.md))

**Rank:** 1

**Found by:** an independent model-run test, at commit b5fcd1d3 and again on release 0.9.0

**Symptom:** The delete of an expired response gave 410, and its conversation kept both items.

**Cause:** Only the response itself named its conversation.

**Fix:** Before a turn is appended, its metro stores a link from the response to the conversation. The link lasts until the tenant is deleted.

**Test:** `tests/simulator/test_conversation_jobs.py::test_delete_of_an_expired_response_removes_its_items`

**Cost:** One small object for each turn. A completion needs the object store in the turn's metro too.

This account also had two other leads. The spend limit that reached 172% is [K1660](K1660.md). That a renamed metro would orphan its conversations was only read in the code, and has not been tested.
