# K171: A relative `$ref` reached the engine

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `{"$ref": "admin/config.json"}` was forwarded, also beside an `$id` with a host.

**Cause:** The check refused only references with a scheme or `//`.

**Fix:** The router and the agent refuse every reference that is not empty and does not start with `#`.

**Test:** `tests/protocol/test_engine_request.py`, `test_reference_that_is_no_fragment_is_refused`

**Cost:** A schema that refers to one of its own `$id` values by name gets 400.

**Failed attempts:** None.
