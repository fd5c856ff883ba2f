# K294: Abandoned work on one GPU blocked the restart of another GPU's engine

**Status:** fixed

**Found by:** a lead of an independent model-run test, reproduced in virtual time

**Symptom:** Under a budget for one GPU, a crashed managed engine never restarted, and a suspended one never returned, although the other GPU had no call.

**Cause:** The other engine's abandoned work counted against the lease without end, and only a new call could have it suspended.

**Fix:** The watchdog also suspends it for a start that is due, a restart or a drain. Abandoned work itself displaces nothing, so two engines cannot alternate.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** The other GPU takes no work during that model load.

**Failed attempts:** None.
