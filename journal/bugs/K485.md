# K485: the check of long integers passed a truncated copy and failed a whole one

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With zod's bounds of 2^53 - 1, a call had 1234567890123456 for 1234567890123456789, with 200. The next of a prompt's timestamps of 19 digits got `invalid_output`. It was never released.

**Cause:** The last fix of [K415](K415.md) replaced the search for truncated copies with a test of the agent's own limits alone.

**Fix:** If a schema has a bound of 16 or more digits, the start of a longer integer of the request is a violation again. An integer at a limit counts as whole if the request has one with the same length and first four digits, and none that it truncates.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** With such a bound, an intended conversion from nanoseconds to microseconds is a violation. A computed integer above the limit is truncated unnoticed if its first four digits match by chance.

**Failed attempts:** None.
