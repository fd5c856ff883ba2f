# K1740: A retry could get the result of an earlier equal call

**Status:** partly fixed

**Rank:** 2

**Issue:** If a call without a key equals the conversation's last call, fails within 4 s of it, and is retried on a new connection, it gets that call's result

**Workaround:** Send an `Idempotency-Key`, as the project's client does

**Found by:** an independent model-run test of the fix of [K1233](K1233.md), which caused it

**Symptom:** After a 429 with a delay of 8 s, the third of "continue", "shorter", "continue" got the first one's response.

**Cause:** A retry on a new connection matched any of the last 16 calls for 30 s. An SDK also opens a new connection after 4 s of idleness.

**Fix:** Only the last call matches, for 4 s, and any later turn, addition or delete ends that. The time is longer from the third retry on, which SDKs do not make by default. What remains is equal, byte for byte, to a retry after a lost reply.

**Test:** `tests/simulator/test_conversation_jobs.py::test_retry_of_a_later_equal_turn_is_a_new_turn`. The open part is in `test_retry_of_a_lost_call_is_not_taken_for_the_equal_call_before_it`.
