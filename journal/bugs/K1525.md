# K1525: a capability of few metros got a final 400

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 7 metros, 8 of 40 image calls were refused, although one metro served images.

**Cause:** The entering router stopped after three refusals, whatever the other metros had.

**Fix:** Routers report their GPUs' capabilities and contexts. After such a refusal, a request goes to each metro that can do more than those that have refused it, and to at most one other.

**Test:** `tests/router/test_targets.py::test_unsupported_request_goes_to_each_metro_whose_gpus_can_do_more`

**Cost:** The refusal is still a 400 while the only capable metro is down.

**Batches:** A line also tried at most three metros, and 24 of 40 image lines failed. It now tries all, in a fixed order after the first: `tests/batches/test_runner.py::test_line_tries_every_metro_before_it_fails_for_a_missing_capability`.
