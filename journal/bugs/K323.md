# K323: llama-server ignored a strict tool's `pattern` and `format` with XML-style calls

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Three of three calls got 200 with `London` for a pattern, a `uuid` and an `ipv4`.

**Cause:** The same as [K326](K326.md), which was found independently. `format` was unchecked too ([K298](K298.md)).

**Fix:** See K326. The three requests that showed it now get 400. An `enum` or `maxLength` of such a tool is withheld until it is checked.

**Test:** See K326.

**Cost:** See K326.

**Failed attempts:** None.
