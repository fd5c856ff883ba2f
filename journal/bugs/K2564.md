# K2564: llama-server refused a NUL that never reached the prompt

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K2424](K2424.md) caused it, and no release has it.

**Symptom:** Beside an image, a NUL in a tool's schema or in a call's arguments got 400, although the template prints it as an escape.

**Cause:** The check read the request instead of the prompt.

**Fix:** A raw prompt is refused only if its rendered text has a NUL.

**Test:** `tests/engines/test_adapters.py::test_nul_that_the_template_escapes_is_accepted_beside_an_image`

**Cost:** None.
