# K1215: a busy fleet reported a prompt as too long

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A prompt that fitted one metro's GPUs got a final 400 from another's.

**Cause:** The forwarder took `context_length_exceeded` for the fleet's answer.

**Fix:** It and `model_not_found` describe one metro, like `unsupported_parameter`. The next metro is tried, and a busy reply outranks them.

**Test:** `tests/simulator/test_shared_health.py`
