# K343: A background stream arrived once a second

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With `background` and `stream`, chunks were 1.02 s apart instead of at most 250 ms. A partial power cut also treated the attempt as unseen.

**Cause:** The grant asked for streaming only in the mode `STREAMING`, and a background request did not record that it was streamed.

**Fix:** `RequestInfo.is_streamed_background` records it. A router of 0.7.0 ignores the field, and so grants as before.

**Test:** `tests/e2e/test_stream_fidelity.py::test_background_stream_is_not_held_for_a_second`

**Cost:** Such a request costs its router as much as any stream.

**Failed attempts:** None.
