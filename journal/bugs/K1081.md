# K1081: `registry restore` printed its message once for each router

**Status:** fixed

**Found by:** a model-run check of the operator's manual

**Symptom:** The message that the embedded store has no mirror was repeated.

**Cause:** Each router's error was printed.

**Fix:** Every router has a mirror, and equal errors are printed once.

**Test:** None.
