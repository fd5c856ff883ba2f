# K337: canaries that were recorded on Ollama failed on honest Ollama homes

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** 8 of 10 canaries failed, and the only home was withheld.

**Cause:** Since [K262](K262.md), the agent sends `repeat_penalty` 1.0. `model record` used Ollama's OpenAI-compatible endpoint, where it is 1.1.

**Fix:** If a reply's fingerprint is Ollama's, `model record` uses the native API and the agent's own translation of the request.

**Test:** `tests/operations/test_models.py::test_canary_is_recorded_with_the_agents_options`

**Cost:** Canaries that 0.7.0 recorded on Ollama still fail on upgraded homes. They must be removed before the homes' upgrade, and recorded again after it.

**Failed attempts:** None.
