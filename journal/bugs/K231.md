# K231: The export truncated acknowledged records

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** After the file was saved with CRLF, or its checkpoint was replaced by an older one, the next export cut off records that the
journal had deleted.

**Cause:** Whatever followed the checkpoint's length was taken for an interrupted append.

**Fix:** The checkpoint announces each append's length first, and has a checksum of the file's last 4 KiB. The export refuses a file that
fits neither.

**Test:** `tests/journal/test_usage_export.py::test_export_truncates_no_acknowledged_record`.

**Cost:** One more synced write for each page. Whole records of an append that 0.7.0 left interrupted must be cut off by hand, to the size
that the error names.

**Failed attempts:** None.
