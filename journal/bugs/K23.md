# K23: A request that crashed engines during others' prefills escaped the blame

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** It crashed five engines and ended as `attempts_exhausted`. The black-box scenario `crashes` failed.

**Cause:** The node reported a crash only for requests in their prefill, if there was one. A long prefill that another had overtaken was not reported
either.

**Fix:** Every crash counts. `Stopped.is_shared_crash` marks those of the two cases above, and they still do not count against a tenant that cancels
or is blocked. So that this fails no bystander, `node/scheduling/suspects.py` starts no other prefill beside a request that one more crash would fail. `crashes`
passed (seed 1) with its rule unchanged.

**Test:** `tests/simulator/test_crash_isolation.py::test_request_that_crashes_engines_in_others_prefills_is_found`, and `tests/node/test_suspects.py`

**Cost:** A GPU takes no new work during the first 32 tokens of a request that a crash hit that early, and during the whole run of one that two
crashes hit. A small fleet can answer 429 meanwhile. A stream that was already on that GPU can still cause the deciding crash. Homes of 0.7.0 do not
report shared crashes.

**Failed attempts:** None was built. Running the third attempt on an empty GPU was rejected on paper: a busy fleet has none, and it would not meet the
bound of two.
