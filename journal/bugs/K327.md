# K327: `reasoning_effort` was ignored by a template that mentions thinking but has no switch

**Status:** fixed

**Found by:** a reading of the code by an independent model-run test, confirmed on the real llama-server with a custom template

**Symptom:** With `reasoning_effort: none`, the model reasoned.

**Cause:** The agent took the word `thinking` anywhere in the template for a switch, even in `message.thinking`.

**Fix:** It renders a prompt with the switch on and off. If they are equal, the documented rule for a template without a switch applies. Ollama refuses the setting itself for a model that does not reason.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** By that rule, a model that reasons without `<think>` in its prompt counts as never reasoning, so an effort other than `none` gets 400. A template with only a switch treats all efforts above `none` alike.

**Failed attempts:** None.
