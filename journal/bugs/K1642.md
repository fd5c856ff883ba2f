# K1642: The search for the log's end trusted listings, and fetched a full page at each step

**Status:** fixed

**Found by:** a model-run review of the S3 client

**Symptom:** A listing with status 200 and an error body seemed empty, and each step downloaded up to 1,000 keys.

**Cause:** Each step of the search was a listing.

**Fix:** The search probes with reads, and ends only when both a listing and a read find no further entry.

**Test:** `tests/objects/test_s3_faults.py::test_faulty_listing_hides_no_log_entry`
