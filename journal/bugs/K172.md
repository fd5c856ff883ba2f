# K172: `tenant set --weight` erased a confirmed rate limit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A limit that was set through one metro disappeared everywhere when the weight was changed just afterwards. `model add` and a repeated
`tenant create` had the same flaw.

**Cause:** Each metro filled the other fields from its own copy, and the whole entry with the latest time won.

**Fix:** Each field of a tenant or a model has a version, and entries are merged field by field. A command raises only the versions of the fields that
it names. The starting values of a new entry rank below every explicit change. See `registry/fields.py`.

**Test:** `tests/operations/test_registry_merges.py::test_each_field_has_the_value_of_its_latest_change`, `test_repeated_creation_undoes_no_update`
and `test_change_of_a_model_keeps_the_fields_that_its_command_had_not_seen`.

**Cost:** A change through a router of 0.7.0 still writes every field.

**Failed attempts:** A separate entry for each field was rejected: it would have undone changes made through routers of 0.7.0 during an upgrade.
