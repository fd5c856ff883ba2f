# K309: Tokens streamed from a finished outcome were not billed if the client closed before the end

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A client could read a long completion as a stream, close it before its end, and pay only for the prompt.

**Cause:** Only a running attempt set `Cursor.token_count`, so the receipt had 0 tokens. A partial receipt also counted only within 30 s of the outcome
([K311](K311.md)).

**Fix:** `EventStream` estimates the tokens of each written batch that has no count from the node. A resumed stream starts from the estimate for the
events before its cursor.

**Test:** `tests/api/test_deliveries.py::test_closed_stream_of_a_finished_outcome_has_a_receipt_for_its_text`

**Cost:** An outcome has no count for each event, so such a stream pays one token for each word or chunk, which errs low.

**Failed attempts:** None.
