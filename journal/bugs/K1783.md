# K1783: Routers of 0.9.0 gave 500 or 503 for a response that an upgraded router had erased

**Status:** fixed

**Found by:** an independent model-run test, before the release

**Symptom:** In a rolling upgrade, 8 of 8 fetches of deleted responses at the old router gave 500 or 503 instead of 410.

**Cause:** An erasure now shortens its segment, and 0.9.0 reads the record before it uses the marker.

**Fix:** A segment keeps its length while any member of the metro runs 0.9.0.

**Test:** `tests/archive/test_erasure.py::test_segment_keeps_its_length_for_older_routers`

**Cost:** Those zeros take space until their segment expires. After a rollback to 0.9.0, responses that were deleted under the newer release can still give 500 or 503 instead of 410.
