# K308: Fetching a cancelled request can erase the bill of its stream

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Fetching a cancelled request can erase the bill of its stream.

**Cause:** A fetched failure sends a complete receipt of 0 tokens, which clears `Outcome.adjustment` before the stream's receipt arrives.

**Fix:** None has been attempted.
