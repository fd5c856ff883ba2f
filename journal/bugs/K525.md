# K525: A repeat of a request that 0.7.0 accepted gets 400 after the upgrade

**Status:** removed. It existed only for requests of release 0.7.0.

**Found by:** an independent model-run test. The fixes that refuse more requests caused it.

**Symptom:** 0.7.0 accepted a keyed request with `web_search`, which it ignored. After the router's upgrade, its repeat got a final 400 although the outcome could be fetched.

**Cause:** The fix of [K108](K108.md) looks up the key only after the body has been parsed, and the new refusals are part of the parser.

**Fix:** None.

**Cost:** None.

**Failed attempts:** By reasoning only. The metro that holds a key follows from the parsed messages, so the lookup would need the parser of 0.7.0 beside the current one. The first upgrade step stops such requests beforehand.
