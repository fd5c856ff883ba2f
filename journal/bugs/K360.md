# K360: a model that reasons with another tag counted as never reasoning

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With Ministral 3 Reasoning's template, `high` got 400, and `none` got 200 with the instruction to reason.

**Cause:** The agent knew only `<think>` in the prompt.

**Fix:** It also knows `[THINK]`, `<thinking>` and prefixed tags such as `<mm:think>`. If the template has a tag but the prompt has none, the first output decides: a request whose setting the model ignores gets 400 before any output. So does `none` on Ollama for a model whose parser has no switch.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** That refusal comes after an unbilled prefill. Reasoning that the engine returns as content is not detected.

**Failed attempts:** Refusing every effort if only replayed turns have a tag. Models that never reason have such templates too, and `none` works for them.
