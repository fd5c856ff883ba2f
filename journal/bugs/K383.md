# K383: After a change of owner, a closed non-streaming call ran for 30 s more

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router was paused for 4 s and fenced. When the client of an unkeyed call then left, the engine ran for another 30.3 s, and the prompt was not billed.

**Cause:** Only the first owner was told of the submitter's departure. After a change of owner, the call was an ordinary fetch.

**Fix:** That fetch abandons the request by ID when its client leaves, for local and forwarded requests.

**Test:** `tests/simulator/test_submitter_handles.py::test_closed_blocking_call_is_cancelled_after_an_adoption_unless_keyed`

**Cost:** One query for each such call.

**Failed attempts:** None.
