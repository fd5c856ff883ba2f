# K257: The watchdog suspended a live prefill in favour of a cancelled one

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A first token took two minutes under a budget that covered it.

**Cause:** The gauge hid the live prefill, so both engines looked expendable. The agent also started the call before the other engine was stopped.

**Fix:** An engine is expendable only if no client waits for it. The agent asks for the power of abandoned work, and starts its call once the watchdog has suspended that work.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** Up to 0.5 s more to that first token, which the prediction does not include.

**Failed attempts:** Counting the cancelled prefill as fixed draw kept the lease, but the reproduction then got no answer from the other GPU.
