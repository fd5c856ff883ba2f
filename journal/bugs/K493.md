# K493: A GPU with another router's flex work was examined late

**Status:** fixed

**Found by:** an independent model-run test. By reading, the fix of [K222](K222.md) caused it.

**Symptom:** With six routers, homes that gave junk served for up to 139 s, against 17 s without flex work.

**Cause:** The assigned router skips a GPU with flex work until it has seen a completion. The router that saw them took over only after 20 s for each router.

**Fix:** After a flex completion, it takes over after 20 s.

**Test:** `tests/simulator/test_audits.py::test_gpus_with_another_routers_flex_work_are_examined_within_a_minute`

**Cost:** Each router that completes flex work on a GPU examines it, and the canaries can preempt that work. The interval can reach 50 s.

**Failed attempts:** None.
