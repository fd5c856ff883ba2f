# K434: restored text was corrupt on Ollama

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After a call or an unparsed tag, Chinese characters were delivered as U+FFFD, with 200.

**Cause:** The fix of K396 restores text from `logprobs`, where each byte of a character of several tokens is U+FFFD.

**Fix:** Restored text ends before the first U+FFFD, also before a call.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** The rest of that text is dropped, and the answer ends with `length` (K396).

**Failed attempts:** None.
