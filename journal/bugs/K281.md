# K281: After two engine crashes, a small fleet refuses work beside idle slots

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With two homes and two engine kills 8 s apart, the five requests that both hit ran one at a time on each GPU. Every tenant got 429 for
39 s, with 22 of 24 slots idle. Release 0.7.0 refused nothing.

**Cause:** The fix of [K23](K23.md) starts no other work beside a request that one more crash would fail, and [K244](K244.md)'s puts several
requests under the second crash. Nothing bounds the share of such GPUs.

**Fix:** None. K23's fix stays, because without it one request crashes five engines.

**Test:** `tests/known_issues/test_crashes.py`

**Failed attempts:** None was run. Ending the isolation after the points of the earlier crashes would let a third crash fail a sound request.
