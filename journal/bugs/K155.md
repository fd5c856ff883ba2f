# K155: A conversation ended early after a cancelled turn

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** A turn that referred to a cancelled one could not be continued in the last tenth of its retention.

**Cause:** A failure stored no history. So it lacked the margin on its retention, and the copies of earlier items that it held were lost.

**Fix:** A failed turn keeps its history. It still cannot be a `previous_response_id`.

**Test:** `tests/api/test_histories.py` and `tests/simulator/test_conversations.py::test_history_is_stored_until_a_delete`.

**Cost:** The input of a failed stored response stays in the journal until it expires or is deleted.

**Failed attempts:** None.
