# K322: In a rolling upgrade, a small pack counted as damaged

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** A router of 0.7.0 packed outcomes that a new router had committed. Their delivered completions then gave 500 for good.

**Cause:** The fix of [K90](K90.md). Release 0.7.0 copies an outcome into a pack with its checksum, and does not compress a pack under 512 bytes. The pack then ended with the trailer of another key, and failed the check. A text that ends like a trailer had the same effect.

**Fix:** A value without a valid trailer is intact if it decodes to its last byte. A value with a trailer never does, because its frame ends before it.
`find_outcome` also removes the checksum of a packed outcome, because a retried commit recognizes its own outcome by the bytes. The only other copy that 0.7.0 makes is to `corrupt/`, which the checksum allows for.

**Test:** `tests/journal/test_checksums.py`.

**Cost:** None.

**Failed attempts:** None.
