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

**Failed attempts:** A prototype sent the earlier name's ballots to the renamed metro, and the expected failure passed. But only a metro's own routers can sign its settlement, so the earlier name stays a voter for ever, and `--lost` is still needed.
Until then one journal casts two of a key's three votes, and so would a stolen router that claims the name ([K1608](K1608.md)). It was not kept.
