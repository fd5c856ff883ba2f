# K309: Tokens streamed from a finished outcome are not billed if the client closes before the end

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Tokens streamed from a finished outcome are not billed if the client closes before the end.

**Cause:** `_render_remainder` does not set `cursor.token_count`.

**Fix:** None has been attempted.
