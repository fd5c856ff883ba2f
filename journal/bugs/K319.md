# K319: Damage that included a trailer's header passed as a value of an earlier release

**Status:** fixed.

**Found by:** a model's reading of the code, confirmed by a unit test.

**Symptom:** A value that was overwritten whole counted as corrupt, although other replicas had it intact. With only its trailer damaged, a reader got other bytes than were written.

**Cause:** A value without a valid header was checked only if it still began with a zstd frame.

**Fix:** Such a value must be one that an earlier release could have written: it decodes, and nothing follows its frame. Under a key with a raw value, a matching CRC shows a damaged header.

**Test:** `tests/journal/test_checksums.py`.

**Cost:** A compressed value without a checksum is decompressed once more for each read, and a small one is parsed once more.

**Failed attempts:** None.
