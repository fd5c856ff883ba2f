# K512: `model add` ended the models of a metro that was down

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro without a catalogue was down during the first `model add`. Its models then got 404, also after a repeat. A file's settings in such a metro were lost too.

**Cause:** The command skipped an unreachable metro if all others had entries, although those can come from their files.

**Fix:** It skips one only if the registry has a model, and either has the changed one or that is replaced or removed.

**Test:** `tests/operations/test_model_changes.py::test_first_entry_keeps_the_claims_of_every_metro_or_is_refused`

**Cost:** While a metro is unreachable, the registry's first model is refused, and a new one needs `--replace`.

**Failed attempts:** None.
