# K172: `tenant set --weight` erased a confirmed rate limit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A limit that was set through one metro disappeared everywhere when the weight was changed just afterwards. `model add` and a repeated
`tenant create` had the same flaw.

**Cause:** Each metro filled the other fields from its own copy, and the whole entry with the latest time won.

**Fix:** Each field of a tenant or a model has a version, and entries are merged field by field. A command raises only the versions of the fields that
it names. The starting values of a new entry rank below every explicit change. See `registry/fields.py`.

**Test:** `tests/registry/test_changes.py::test_change_of_a_model_keeps_the_fields_that_it_does_not_name`

**Cost:** A change through a router of 0.7.0 still writes every field.

**Failed attempts:** A separate entry for each field was rejected: it would have undone changes made through routers of 0.7.0 during an upgrade.
