# K1346: A closing tag truncated an argument

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A string with `</parameter>` ended there.

**Cause:** The grammar and the parser ended a value at that tag alone.

**Fix:** A value ends only where the next argument's tag, or the call's last, follows it.

**Test:** `tests/engines/test_adapters.py::test_argument_may_resemble_the_syntax`, on llama-server and vLLM

**Cost:** A model that omits the call's last tag runs to its token limit. A value that has the whole sequence still ends there, since the syntax has no escape.
