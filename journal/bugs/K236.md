# K236: An infinite rate limit in a router's file breaks the tenant and `tenant list`

**Status:** fixed by 3d28c79

**Found by:** an independent model-run test

**Symptom:** `[[tenants]]` refuses `requests_per_s = 0` and accepts `inf`. The router then closed each call of that tenant without a reply, and
`tenant list` exited 1. Both remained after the file was corrected and the router restarted.

**Cause:** `TenantConfig` (`router/config.py`) has no upper bound, and the seed is stored in the registry. `RateLimits.build_headers`
(`router/admission/rate_limits.py`) raises `OverflowError`, and `/registry` encodes the value as `null`.

**Test:** `tests/known_issues/test_operator_finds.py::test_infinite_rate_limit_is_refused_or_not_stored`.
