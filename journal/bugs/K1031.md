# K1031: The usage API gave a partial sum for the day of an upgrade

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After an upgrade from 0.8.0, `/v1/organization/usage/completions` answered 200 with 688 of the day's 1,299 requests.

**Cause:** The old release deleted the usage that an exporter had acknowledged, so the log lacks it. The migration records the time from which the log is complete, but only `usage totals` read that.

**Fix:** Each metro's answer has its first complete minute. A query of usage or costs that starts before the latest of them gets 400 `usage_incomplete`, which names that time.
Spend limits are unaffected: old records have no cost.

**Rejected:** Starting the first bucket at that time, because a client that adds up the buckets would still get a partial sum. Exempting tenants that were created later, because the registry has no creation time for a tenant.

**Test:** `tests/migrations/test_data_files.py::test_state_directory_opens_whole`
