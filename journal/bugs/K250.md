# K250: A JSON `response_format` disabled the tools

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The reply was JSON content, even with `tool_choice: "required"`.

**Cause:** The format's grammar allows no call.

**Fix:** A forced call on llama-server is sent without the format. If the model may choose, llama-server and Ollama refuse the request.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Agents that combine tools with a structured final answer get 400 on these engines, instead of an answer that used no tool.

**Failed attempts:** None.
