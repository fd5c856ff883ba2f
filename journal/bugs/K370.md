# K370: admission counted on the overwritten cache of a detected Ollama

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Without `kind`, turns with a deadline of 1.5 s were accepted and took 7 to 9 s.

**Cause:** The fix of [K346](K346.md) read only the configured kind.

**Fix:** It reads the detected one too.

**Test:** `test_only_the_last_prompt_of_a_detected_ollama_counts_as_cached` in `tests/node/test_ollama_admission.py`

**Cost:** As in K346.

**Failed attempts:** None.
