# K326: a strict tool's `pattern` was ignored with a template that passes raw arguments

**Status:** fixed

**Found by:** a check of [K267](K267.md)'s remainder on the real llama-server, with a custom template. [K323](K323.md) is the same bug

**Symptom:** With a template that writes `<parameter=a>` and raw text, a call of a strict tool had `hello` for the pattern `^\d{3}$`, and passed the check.

**Cause:** llama-server's grammar does not limit a raw string, and the check runs no `pattern`.

**Fix:** At its inspection, the agent renders a tool call with a quotation mark. Unless the prompt has it escaped as JSON, strict tools are treated as on Ollama: a `pattern` gets 400, and the output is provisional.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** With such a template, a stream with a strict tool arrives after its check. A `pattern` inside an array or object is refused too, although the tested template enforced it.

**Failed attempts:** None.
