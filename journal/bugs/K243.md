# K243: Accepted long prompts fail while the only home with a large context restarts

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With one home of 32,768 tokens and five of 4,096, a restart of the first home's agent for 2 s failed every accepted prompt of 6,000
tokens. Queued flex requests end as `context_length_exceeded`, and running ones as `attempts_exhausted`. They should wait for the home.

**Cause:** `Pool.max_context_tokens` counts only linked GPUs, and `Demand.get_context_tokens` lowers the demand to it. The request then goes to homes
whose declared context is too small, and their refusals count.

**Test:** `tests/known_issues/test_core_finds.py::test_long_prompt_waits_for_the_restart_of_the_only_large_home`
