# K505: On Ollama, a stop sequence inside a second call dropped that call

**Status:** fixed

**Found by:** an independent model-run test on real engines. The fix of [K484](K484.md) caused it, and it was never released.

**Symptom:** With a reasoning model, `stop: "."` and two calls with a full stop in their arguments, the answer had one call, and half of the other as its content. `stop: "\n"` dropped every call but the first.

**Cause:** After a call, the agent matched `stop` in all withheld tokens, which include the next call.

**Fix:** It ignores a match inside a call, and a single whitespace character that only separates calls ([K516](K516.md)).

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** See K516.

**Failed attempts:** None.
