# K433: an integer beside a letter was still truncated

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After `ID` or an escaped newline, or before `L`, 1234567890123456789 became 1234567890123456, with 200.

**Cause:** The search for long integers (K415) skipped digits beside a letter.

**Fix:** The bounds no longer depend on the messages.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None.

**Failed attempts:** None.
