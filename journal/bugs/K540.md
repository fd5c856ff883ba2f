# K540: the grammar renames an additional key that is a prefix of a declared name

**Severity:** wrong

**Issue:** On llama-server and Ollama, the grammar renames an additional key that is a prefix of a declared name, such as `user` beside `username`, and allows none beside [a name such as `größe`](../../docs/engines.md#schemas). An XML-style call has only declared arguments, which no test shows

**Workaround:** Declare the key

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** With 200, the key `"nam"` beside the declared `name` becomes `"nam "`, as in 0.7.0.

**Cause:** llama.cpp's rule for additional keys excludes the declared names, but also their prefixes.

**Fix:** None.

**Test:** `tests/known_issues/test_engine_finds.py`

**Cost:** None.

**Failed attempts:** With each prefix declared as an optional property, Ollama kept `nam` directly after `name`, but still renamed it after another additional key. With the grammar of any object, as for [K530](K530.md), SmolLM2 answered a plain question with `{}`, so ordinary open schemas with required names would fail.
