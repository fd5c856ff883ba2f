# K216: An entry without a catalogue listed no models

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `/v1/models` was empty at an entry, although a POST for the model gave 200.

**Cause:** The list had only the claims of linked homes.

**Fix:** It includes the models from the polls of other metros.

**Test:** `tests/simulator/test_calls_between_metros.py::test_entry_without_a_catalogue_lists_the_models_of_other_metros`

**Cost:** None. A router that has homes polls only while it forwards, so when idle it lists only its own homes' models.

**Failed attempts:** None.
