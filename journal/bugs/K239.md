# K239: An export as root locked the timer's user out

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** The timer's next export could not read the checkpoint.

**Cause:** Each run replaces the checkpoint with a private file of its own user.

**Fix:** Root gives it to the owner of the exported file.

**Test:** `tests/journal/test_usage_export.py::test_export_as_root_leaves_the_checkpoint_to_the_files_owner`, only as root.

**Cost:** None.

**Failed attempts:** None.
