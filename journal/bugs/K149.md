# K149: The death of Ollama's runner became the request's 400

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With one home, killing the runner in mid-stream gave a final `invalid_request`.

**Cause:** The message was unknown, and Ollama started a new runner for the probe, which then blamed the request.

**Fix:** Ollama's messages for a lost runner count as a crash, so the request starts again.

**Test:** `tests/node/test_engine_errors.py`, `test_death_of_ollamas_runner_is_no_refusal`, on a recorded reply; `tests/engines/test_real_homes.py`

**Cost:** It depends on the opening words of these messages.

**Failed attempts:** None.
