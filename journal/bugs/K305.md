# K305: SIGTERM to the agent's process group cuts its streams

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
