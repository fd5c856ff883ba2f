# K360: a model that reasons with another tag counted as never reasoning

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With Ministral 3 Reasoning's template, `high` got 400, and `none` got 200 with the instruction to reason.

**Cause:** The agent knew only `<think>` in the prompt.

**Fix:** It also knows `[THINK]`, `<thinking>` and prefixed tags such as `<mm:think>`. Still open: a model that always reasons although its prompt has no tag, such as Kimi K2 Thinking or Seed-OSS, counts as never reasoning.

**Test:** `test_template_has_a_reasoning_switch_only_if_its_prompt_changes` in `tests/node/test_llama_templates.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** None.

**Failed attempts:** Refusing every effort if only replayed turns have a tag. Models that never reason have such templates too, and `none` works for them.
