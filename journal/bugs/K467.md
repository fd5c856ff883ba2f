# K467: Raising `retention_s` ended new conversations early

**Status:** removed

**Found by:** an independent model-run test

**Symptom:** A turn could be fetched, but its continuation got `previous_response_not_found` for its parent from before the change.

**Cause:** A turn may depend on responses that are a tenth of the present retention older. Their batch had stored a tenth of the former one.

**Fix:** The margin is gone. A conversation lasts as long as its first turn ([K34](K34.md)), which keeps the retention that it was written with.

**Test:** `tests/simulator/test_conversations.py::test_raised_retention_ends_no_conversation_early`

**Cost:** None.

**Failed attempts:** None.
