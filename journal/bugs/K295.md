# K295: `node status` exited with 1 during a cancelled prefill

**Status:** fixed

**Found by:** a lead of an independent model-run test, reproduced in virtual time

**Symptom:** An engine that was finishing a cancelled prefill was reported as "its calls fail or hang".

**Cause:** Any call that was still open 1 s after its cancel counted as a failure, but Ollama cannot interrupt a prefill.

**Fix:** The status names the prefill. It is a failure only after `stall_timeout_s` plus four times its predicted duration, counted from the cancel.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** An engine that hangs in a prefill is reported that much later.

**Failed attempts:** None.
