# K1308: A damaged part of a file was served

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Both downloads gave 200 with altered content, and a batch ran the altered input.

**Cause:** Parts had no checksum.

**Fix:** A file's record has each part's CRC-32, and a batch's state each block's. The parts keep their format, and those of release 0.9.0 are served unchecked.

**Test:** `tests/batches/test_progress.py::test_damaged_part_is_neither_served_nor_run`
