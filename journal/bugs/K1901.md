# K1901: A flood of invalid bodies limits a light tenant

**Status:** fixed

**Rank:** 2

**Found by:** `scripts/isolation-benchmark`, after the fix of [K1404](K1404.md). No release had it.

**Symptom:** Beside 2,000 connections with invalid bodies, 11 of a light tenant's 60 requests got 429.

**Cause:** Bodies that never reached admission kept shedding on, but raised no tenant's level. The light tenant was then the largest.

**Fix:** They count as work of their own tenant. In two further runs, the light tenant had no refusal.

**Test:** `tests/router/test_work_limiter.py::test_bodies_that_never_reach_admission_limit_only_their_own_tenant`
