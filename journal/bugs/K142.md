# K142: Responses kept only the first fragment of a function's name

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `delete_file` and `_backup` in two deltas became a call of `delete_file`. An ID that came after the first delta was lost too.

**Cause:** The item was opened with the first name that it saw.

**Fix:** Both APIs join names with one function. A call's item is opened with its first arguments, when the name is whole.

**Test:** `tests/api/test_responses.py::test_function_name_is_whole_in_every_event`

**Cost:** `response.output_item.added` comes one delta later. Event numbers are unchanged, except in journal format 1 if an engine interleaves two
calls before their first arguments.

**Failed attempts:** None.
