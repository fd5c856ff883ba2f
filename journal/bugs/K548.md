# K548: the agent ran a tenant's regular expression

**Status:** fixed

**Found by:** an independent model-run review. A fix of [K368](K368.md) caused it, and it was never released.

**Symptom:** For a `pattern` of 226 characters, the check of a 22-character answer took 0.11 s of CPU time instead of 0.0002 s. It runs on the event loop that serves other tenants and renews the lease. This was measured on the check alone, and no lost lease was shown.

**Cause:** The fix added a pattern matcher, although no router or agent may run a tenant's regular expression. Its work grew exponentially with nested repetitions, up to the check's step limit.

**Fix:** The matcher is removed. An enforced tuple of [K538](K538.md), which relied on it, cannot have a `pattern`.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** The explicit `invalid_output` of K368, [K453](K453.md) and [K384](K384.md) is back for valid answers.

**Failed attempts:** None.
