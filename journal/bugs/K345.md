# K345: A forwarded request's 429 took up to 1 s

**Status:** fixed

**Found by:** the fault simulator, seeds 1570 and 2884 at 59afb75, after its checker lost its slack

**Symptom:** Over a slow link between metros, a busy reply arrived after 0.93 s.

**Cause:** After one metro's refusal, the entering router asked a second one, however far away it was. The owner timed its search by the quickest reply ever seen, also after the link had slowed. And the entering router waited 1 s for an answer.

**Fix:** After a busy reply, another router is asked only if its latest round trip fits. The owner shortens its search by the latest reply's extra delay, up to 0.3 s. The entering router waits 0.79 s.

**Test:** `tests/simulator/test_forwarded_refusals.py` and `tests/simulator/test_refusal_times.py`

**Cost:** An answer that would arrive after 0.79 to 1 s becomes a timely 503 `metro_unavailable`. That includes a 429 behind a lost segment, an acceptance behind a slow commit, and the longest search of a 0.7.0 owner. In 1,004 seeds, 47,627 requests completed instead of 47,663.

**Failed attempts:** The first fix left the wait at 1 s, to avoid that cost. But nothing predicts a lost segment, and only the owner's answer proves that a request did not run.
