# K486: a home's `extra_request_fields` raised bills or refused every request

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With `chat_template_kwargs` there, a request with one tool had 671 prompt tokens instead of 171. With `think = false` and an Ollama model without a switch, every request got 400. It was never released.

**Cause:** The home's variables replaced the prompt's copy of the tools ([K357](K357.md)). The check of [K360](K360.md) took the home's setting for the tenant's.

**Fix:** The agent adds the tools after the home's variables, and checks only a setting that the request has.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None.

**Failed attempts:** None.
