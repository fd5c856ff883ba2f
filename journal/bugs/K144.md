# K144: llama-server ignored `reasoning_effort`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The prompt was the same for every effort.

**Cause:** The server passes only `chat_template_kwargs` to the template.

**Fix:** The effort becomes the variables `reasoning_effort`, `enable_thinking` and `thinking`. If the template reads none of them and the request asks for what
the model does not do anyway, it gets 400. [K269](K269.md) corrects how that is determined.

**Test:** `tests/node/test_engine_fields.py`, `test_reasoning_settings_reach_llama_servers_template`

**Cost:** An effort for a model that cannot reason now gets 400. A template with only a switch treats all efforts but `none` alike.

**Failed attempts:** None.
