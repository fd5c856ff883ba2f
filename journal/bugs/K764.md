# K764: Two final messages of the assistant got 400

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** llama-server refused a chat whose prefill followed an answer. The same test found small faults of `input_items`, `forwarding show` and the fake engine, which are fixed too.

**Fix:** The router inserts an empty message of the user before such a prefill.

**Test:** `test_prefill_may_follow_an_answer`
