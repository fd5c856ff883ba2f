# K2384: After a metro's renaming, repeats of earlier keys failed

**Status:** partly fixed

**Rank:** 3

**Issue:** After a metro's renaming, repeats of earlier idempotency keys and calls with an earlier `previous_response_id` can give 503 at other metros

**Workaround:** Run `forwarding set NEW_NAME=WEIGHT --lost OLD_NAME`

**Found by:** an independent model-run test of the fix of [K1608](K1608.md)

**Symptom:** Six of six repeats gave 503 while the forwarding table listed the earlier name. Once that name was declared lost, they gave 410, although their answers were stored.

**Cause:** The table and the sets of voters keep the earlier name, which no router has. A repeat also took the lost name in a request's ID as proof that the request was gone.

**Fix:** A repeat first asks for that metro's present name. With `--lost`, the tester's script now passes.

**Test:** `tests/simulator/test_renamed_metro.py::test_repeat_of_an_earlier_key_returns_its_answer`, which has the open part as an expected failure

**Failed attempts:** None. The remainder was found at the end of a session, and needs a voter that can sign for its earlier name.
