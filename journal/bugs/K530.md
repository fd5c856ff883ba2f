# K530: the grammar closed open objects

**Severity:** wrong

**Issue:** On llama-server and Ollama, the grammar renames an additional key that is a prefix of a declared name, such as `user` beside `username`, and allows none beside [a name such as `größe`](../../docs/engines.md#schemas). An XML-style call has only declared arguments, which no test shows

**Workaround:** Declare the key

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, additional members vanished from an object with `required` but no `properties`, or with `additionalProperties` beside a name such as `@type` or `größe`. It was never released.

**Cause:** The rewrite declared the required names, which closes an object in llama.cpp. It also closed objects with names that the engine might not compile beside additional keys.

**Fix:** An object with only `required` stays open, as does one whose names have `@$#:/`. Still open: beside a name such as `größe`, the grammar allows no additional member. Also, llama-server's grammar of an XML-style call allows only declared arguments at the top level. No test shows that, as it needs the real engine.

**Test:** `tests/node/test_open_schemas.py`. Both real engines returned such objects unchanged. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** An enforced open object with declared properties is withheld until it is checked.

**Failed attempts:** The grammar of any object beside such names lost the required members ([K549](K549.md)). Passed unchanged, as in 0.7.0, four of six such schemas made llama-server return malformed JSON.
