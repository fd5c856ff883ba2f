# K525: A repeat of a request that 0.7.0 accepted gets 400 after the upgrade

**Severity:** minor

**Issue:** A repeat of a keyed request that 0.7.0 accepted gets 400 if [this release refuses its body](../../CHANGELOG.md#upgrade)

**Workaround:** Fetch it by ID

**Status:** open

**Found by:** an independent model-run test. The fixes that refuse more requests caused it.

**Symptom:** 0.7.0 accepted a keyed request with `web_search`, which it ignored. After the router's upgrade, its repeat got a final 400 although the outcome could be fetched.

**Cause:** The fix of [K108](K108.md) looks up the key only after the body has been parsed, and the new refusals are part of the parser.

**Fix:** None.

**Test:** `tests/known_issues/test_api.py::test_repeat_of_a_request_that_0_7_0_accepted_finds_its_key`

**Cost:** None.

**Failed attempts:** By reasoning only. The metro that holds a key follows from the parsed messages, so the lookup would need the parser of 0.7.0 beside the current one. The first upgrade step stops such requests beforehand.
