# K269: turning reasoning off got 400 for a model that does not reason

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On llama-server, with a template that has `<think>` only for replayed turns, `reasoning_effort: "none"` got 400, and `"high"` was ignored.

**Cause:** The fix of [K144](K144.md) took the text `<think>` anywhere in a template without a switch for a model that always reasons.

**Fix:** For such a template, the agent has llama-server render a first turn (`/apply-template`). The model always reasons if that prompt has `<think>` and does
not end with `</think>`.

**Test:** None. Its test was deleted when the agent began to parse calls and reasoning itself.

**Cost:** One more query when the agent reads such an engine's limits. A model that reasons although its prompt has no `<think>` counts as one that never
does, because its template looks the same: an effort gets 400, and `none` has no effect. No such model was run.

**Failed attempts:** None.
