# K1373: any home could receive any metro's prompts

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A home of a metro that was no neighbour ran 20 of 20 requests.

**Cause:** Only the home enforced the list of neighbours.

**Fix:** A router refuses such a link. When a neighbour is removed, its homes get no more work, and their links close once idle.

**Test:** `tests/simulator/test_peer_identity.py`

**Cost:** `is_neighbour` must be set in both metros, as `deploy generate` does.

**Failed attempts:** Accepting the link and then closing it would avoid the home's backoff while a new neighbour is pushed, but a removed metro's homes would redial every second for ever.
