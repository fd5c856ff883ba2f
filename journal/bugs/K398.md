# K398: on llama-server, a forced `tool_choice` gave endless text and no call

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A named `tool_choice` gave 918 tokens of prose and `length`.

**Cause:** The grammar allows any text before the call, and no end token.

**Fix:** The agent's grammar starts with the call.

**Test:** `test_each_syntax_has_chosen_and_forced_calls` in `tests/engines/test_adapters.py`

**Cost:** No text precedes a forced call.

**Failed attempts:** A marker as the prefill of every forced call was rejected, because it skips the reasoning. With the marker alone, the model repeated a named call 54 times.
