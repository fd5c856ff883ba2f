# K763: The Agents SDK's nested handoff history counted as a prefill

**Status:** fixed

**Found by:** an independent model-run test on real llama-server, where release 0.8.0 also continued such a message.

**Symptom:** With `nest_handoff_history=True`, the Agents SDK ends its input with a summary as a message of the assistant. The model continued that summary instead of answering, or with an `output_type` the call got 400.

**Cause:** A last message of the assistant was continued by default, and nothing in this one shows that it is finished. See [request-normalization.md](../request-normalization.md).

**Fix:** Responses start a new answer unless `continue_final_message` is true, as OpenAI's API does. Only Chat Completions continue by default.

**Test:** `tests/e2e/test_conversations.py::test_agent_answers_after_a_nested_handoff`
