# K306: on llama-server, an empty last message of the assistant puts the role's name in the answer

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The answer began with `assistant` and a line break.

**Cause:** For an empty last message of the assistant, llama-server omits the generation prompt, as `/apply-template` shows.

**Fix:** The agent omits that message. After another message of the assistant it stays, and llama-server refuses the request as before.

**Test:** `tests/node/test_empty_prompts.py`. No test checks this on the real llama-server any more.

**Cost:** None.

**Failed attempts:** None.
