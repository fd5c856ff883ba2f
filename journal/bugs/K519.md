# K519: With two routers, a tenant still crashed the only usable engine without limit

**Status:** fixed

**Failed attempts:** A verdict without any completion failed valid requests ([K481](K481.md)).

**Found by:** an independent model-run test

**Symptom:** 20 crashes in 100 s, and no `crash_limit_exceeded`.

**Cause:** Only a completion shows that an engine works, and none may come.

**Fix:** A home reports its engine's first completion after a crash to every router. If there is none, the router sends the GPU a control request.

**Test:** `tests/simulator/test_waiting_work.py::test_crashing_tenant_is_refused_while_the_other_home_has_no_power` and `test_crashing_tenant_is_refused_although_the_only_usable_engine_completes_nothing`

**Cost:** A faulty engine gets one control request from a router every 30 s while a request waits for it.
