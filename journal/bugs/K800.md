# K800: on llama-server, a model reasons although its template's default is off

**Status:** fixed

**Found by:** an independent model-run test on the real llama-server

**Symptom:** With Gemma 4's template, a request without a reasoning setting had reasoning on. Its usage had 36 prompt tokens, and the router counted 29. So a home's engine decided whether the model reasons.

**Cause:** llama-server always defines `enable_thinking`, and its default is true.

**Fix:** The agent renders the template with Jinja once, without the switch and with each value. If the default is off, it sends that with each request that has no setting.

**Test:** `test_llama_server_gets_the_templates_default_of_reasoning` in `tests/engines/test_templates.py`

**Cost:** A home installs Jinja. A template that Jinja cannot render, or whose default is neither on nor off, keeps llama-server's default.

**Failed attempts:** None was built. A null switch would not do: `enable_thinking is defined and not enable_thinking` reads it as off, although that template's default is on.
