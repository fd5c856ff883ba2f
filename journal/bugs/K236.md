# K236: An infinite limit in a router's file was stored for good

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `requests_per_s = inf` in `[[tenants]]` broke that tenant's calls and `tenant list`, even after the file was corrected.

**Cause:** The file required only a positive number, and refused 0, which means no limit in the commands.

**Fix:** The file accepts 0, and at most 1e9 for a limit or a weight. A stored infinite limit is read as none, and an infinite weight as 1e6.

**Test:** `tests/protocol/test_addresses.py::test_infinite_limit_of_a_seed_is_refused` and
`tests/migrations/test_registry_import.py::test_infinite_limits_of_format_1_become_finite`.

**Cost:** A router whose file has such a value does not start until it is corrected.

**Failed attempts:** None.
