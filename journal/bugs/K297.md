# K297: on llama-server, an empty prompt reports and is billed the completion tokens of the slot's previous request, even another tenant's

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Empty answers were billed 41 to 44 tokens, the counts of another tenant's requests.

**Cause:** llama-server returns a stale counter for a prompt of 0 tokens, and the agent accepted it.

**Fix:** The agent refuses a request whose only message is an empty one of the assistant. If a template renders any other request as no token, the usage shows it, and that is a refusal too.

**Test:** `tests/node/test_empty_prompts.py`. No test checks this on the real llama-server any more.

**Cost:** Such a request gets 400 instead of an empty answer.

**Failed attempts:** None.
