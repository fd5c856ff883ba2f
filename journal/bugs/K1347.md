# K1347: Gemma's calls lost the spaces of a map's keys

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** `{New York:5}` arrived as `{"NewYork": 5}`.

**Cause:** The grammar allowed only identifiers as undeclared names.

**Fix:** A key may have any character but the syntax's delimiters, and may be quoted.

**Test:** `tests/engines/test_adapters.py::test_argument_may_resemble_the_syntax`, on llama-server and vLLM

**Cost:** None.
