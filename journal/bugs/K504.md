# K504: A slow prefill with tools on Ollama counted as a stall

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On two real Ollamas on CPUs, with the default `prefill_tokens_per_s`, a long prompt with tools took three attempts and 100 s. Before the fix of [K30](K30.md), it took one and 58 s.

**Cause:** That fix took 30 s without a byte for a hang, but Ollama sends nothing during a prefill.

**Fix:** A request with `tools` may be silent on Ollama for 300 s.

**Test:** `test_ollamas_slow_prefill_is_no_hang` in `tests/node/test_silent_calls.py`

**Cost:** A request with tools on an Ollama that hangs before its first token is again silent for 300 s ([K30](K30.md)).

**Failed attempts:** None.
