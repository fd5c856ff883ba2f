# K530: the grammar closed open objects

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, additional members vanished from an object with `required` but no `properties`, or with `additionalProperties` beside a name such as `@type` or `größe`. It was never released.

**Cause:** The rewrite declared the required names, which closes an object in llama.cpp. It also closed objects with names that the engine might not compile beside additional keys.

**Fix:** Both stay open. The engine compiles names with `@$#:/`. Beside other names, the grammar allows any object, and the check decides and matches the patterns itself. Still open: llama-server's grammar of an XML-style call allows only declared arguments at the top level. No test shows that, as it needs the real engine.

**Test:** `tests/node/test_open_schemas.py`. Both real engines returned such objects unchanged.

**Cost:** Beside such other names, the grammar does not guide the model. Unless the prompt states the structure, the answer can get `invalid_output`, or lack members if the schema is not enforced. An enforced open object with declared properties is withheld until it is checked.

**Failed attempts:** None.
