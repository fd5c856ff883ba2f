# K222: Routine canaries kept a long flex request from finishing

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On idle GPUs with one slot, a flex request of over 30 s was preempted by every examination until its hour had passed.

**Cause:** A canary is an interactive request, and is sent every 10 to 30 s.

**Fix:** A routine examination waits while the GPU has flex work and has completed no request of this router since the last one. So preemptions cannot
outnumber completions, and a home cannot serve unexamined by claiming flex work.

**Test:** `tests/simulator/test_audits.py::test_routine_canaries_let_a_long_flex_request_finish_on_a_gpu_with_one_slot`

**Cost:** A home that turns bad during one long flex request is examined only after it.

**Failed attempts:** None.
