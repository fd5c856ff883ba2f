# K345: A forwarded request's 429 took up to 1 s

**Status:** partly fixed

**Found by:** the fault simulator, seeds 1570 and 2884 at 59afb75, after its checker lost its slack

**Symptom:** Over a slow link between metros, a busy reply arrived after 0.93 s.

**Cause:** After one metro's refusal, the entering router asked a second one at any time before 800 ms, however far away it was. It also waits up to 1 s for an answer, which may be an acceptance.

**Fix:** After a busy reply, another router is asked only if the round trip of its latest poll fits into the 800 ms.

**Open:** If a single round trip takes over 800 ms, or has grown since the latest poll, the 429 is still late. Nothing but the owner's answer proves that the request did not run.

**Test:** `tests/simulator/test_forwarded_refusals.py`, and the expected failure in `tests/known_issues/test_slow_metros.py`

**Cost:** A request can get 429 although a distant second metro would have accepted it within 1 s.

**Failed attempts:** Giving up at 800 ms was rejected without a trial. It would turn a late 429, which is certain, into a 503, which is not, and would lose the acceptances that arrive by 1 s.
