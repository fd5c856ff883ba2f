# K535: A long prefill on a slow engine counts as a stall

**Issue:** A long prompt can restart twice on each GPU whose engine is over four times slower than configured

**Workaround:** Set `prefill_tokens_per_s`

**Status:** partly fixed

**Rank:** 2

**Found by:** an independent model-run test. Release 0.7.0 has it too.

**Symptom:** On two llama-servers on CPUs, at 30 to 80 tokens/s with the default `prefill_tokens_per_s` of 2,000, a prompt of 7,200 tokens got `attempts_exhausted` after 136 s.
One of 3,900 tokens was in its fifth attempt after 130 s, also after eight short requests. Ollama took three attempts. With `prefill_tokens_per_s = 50`, llama-server took one.

**Cause:** A call may be silent for `stall_timeout_s` and four times its predicted prefill. A stopped attempt gives the prediction no sample, and a completed one counts as about twice its prediction at most.

**Fix:** Each stalled prefill raises the GPU's factor fourfold, up to 64, until a comparable prompt is on time (`test_silent_prefill_of_a_slow_engine_ends_by_its_third_attempt`). The first attempts still stall, and five new GPUs still exhaust a request. After a stall, a real hang in a prefill is detected later.

**Expected failure:** `tests/node/test_silent_calls.py::test_slow_prefill_that_reports_each_batch_is_no_stall`

**Failed attempts:** The plan was to count reported progress as a sign of life, but each `prompt_progress` already restarts the timeout. The silence is within one batch:
for 2,501 tokens, llama-server reported at 0, 2,048 and 2,501, and with `-b 256` after every 256. Its metrics also answer only between batches, and Ollama reports nothing.
So during a batch a slow engine resembles a hung one. Other changes were rejected without being built:

- A longer first timeout delays the detection of a hung engine.
- A smaller batch covers only a managed llama-server, and its cost on a GPU could not be measured.
- The engine's CPU time also rises if it hangs in a busy loop.
