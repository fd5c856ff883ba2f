# K763: The Agents SDK's nested handoff history counts as a prefill

**Severity:** wrong

**Issue:** With `nest_handoff_history=True`, the Agents SDK ends its input with a summary as a message of the assistant. The model continues that summary instead of answering, or with an `output_type` the call gets 400

**Workaround:** Set `extra_body={"continue_final_message": False}`

**Status:** open

**Found by:** an independent model-run test on real llama-server, where release 0.8.0 also continued such a message. On vLLM it is new.

**Cause:** A last message of the assistant is continued by default, and nothing in this one shows that it is finished. OpenAI's API answers again. See [request-normalization.md](../request-normalization.md).

**Fix:** None. One to try: Responses answers again by default, and only Chat Completions continues.

**Failed attempts:** None.
