# K75: Tests were skipped without a word

**Issue:** The test suite only replays recordings of real engines

**Workaround:** Run `scripts/test-engines`

**Status:** partly fixed

**Rank:** check

**Found by:** the project's records

**Symptom:** A missing program, engine, privilege or commit showed only in a count.

**Cause:** pytest lists no skips by default.

**Fix:** Every run lists each skip with its reason. Real engines still run only if they are configured.

**Test:** None: it is `-rfEs` in pyproject.toml.

**Cost:** None.

**Failed attempts:** None.
