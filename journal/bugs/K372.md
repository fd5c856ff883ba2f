# K372: a prefill that started a call disabled the tool's grammar

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** On llama-server, a call after the prefill `<tool_call>` got 200 and violated a strict `pattern`.

**Cause:** With `tool_choice: auto`, only a generated marker starts the grammar.

**Fix:** After a prefill, a strict tool's call is withheld until it is checked. Its `pattern` gets 400 unless `tool_choice` forces the call.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** That holds for every prefill, since the agent does not know a template's markers.

**Failed attempts:** None.
