# K2577: Deleted answers stopped streams at a third of a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Four unread keyed answers of 20 cents were deleted. Three open streams failed 6.7 s later, and 32 of 100 cents were billed.

**Cause:** The known costs kept each finished request for a minute beside the polls, and only a poll shows a delete.

**Fix:** An unread answer counts that way for 6 s, and then only by the polls. So a delete frees it within 6 s. While the archive lags by more, such an answer is not known.

**Test:** `tests/simulator/test_spend_conservation.py::test_deleted_answers_stop_no_request`
