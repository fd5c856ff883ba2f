# K2203: A busy metro on a long link was reported as unavailable

**Status:** fixed

**Rank:** 3

**Found by:** a model-run review of the tests

**Symptom:** From a round trip of 600 ms, a forwarded call could get 503 `metro_unavailable` instead of the other metro's 429.

**Cause:** A submission failed once its router had been silent for 600 to 800 ms.

**Fix:** On a link of over 450 ms, only the forwarder's own timeout of 790 ms ends it. A metro that is further away cannot answer in time, and counts as unavailable.

**Test:** `tests/simulator/test_forwarded_refusals.py::test_second_metro_is_asked_only_if_it_can_answer_in_time`
