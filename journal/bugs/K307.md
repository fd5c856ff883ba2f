# K307: A cancelled Responses stream is billed for tool-call tokens that it never received

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A cancelled Responses stream is billed for tool-call tokens that it never received.

**Cause:** `EventStream.written_sequence` and `build_receipt` count events that the renderer still buffers.

**Fix:** None has been attempted.
