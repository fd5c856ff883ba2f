# K527: A completion on a home's other GPU counted as proof that its faulty engine works

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K498](K498.md) caused it.

**Symptom:** One engine exited at every call, while the home's second GPU served another model. During the healthy home's power cut, three valid requests got `engine_crashed`, and their tenant was locked out.

**Cause:** The router kept the time of the latest completion for each home, not for each GPU.

**Fix:** It keeps it for each GPU. Each of the home's GPUs of the request's model needs a completion, because a record does not name the GPU that crashed.

**Test:** `tests/router/test_crash_evidence.py::test_completion_counts_only_for_its_own_gpu`

**Cost:** Until each of them has one, the request waits for another home ([K553](K553.md)).

**Failed attempts:** None.
