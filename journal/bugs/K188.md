# K188: A cancelled tool call kept running on Ollama

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The call ran for 30 s after its cancel, and the GPU refused all tenants meanwhile.

**Cause:** Ollama cannot cancel a prefill, so the agent waited for the first output. Ollama buffers a tool call, which therefore has none.

**Fix:** Ollama gets no `tools`, so it buffers nothing. A request that may call one goes to another engine, or gets 400.

**Test:** `test_cancel_stops_a_request_with_tools_on_ollama` in `tests/node/test_engine_errors.py`

**Cost:** Ollama serves no tool calls.

**Failed attempts:** None.
