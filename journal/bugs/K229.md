# K229: The router's log holds every canary

**Status:** open

**Found by:** an independent model-run test

**Symptom:** After `model add --canaries`, the line `registry changed` has each secret prompt and answer.

**Cause:** `_change_registry` in `router/admin/application.py` logs the whole change.

**Test:** `tests/known_issues/test_client_finds.py::test_log_of_a_registry_change_holds_no_canary`
