# K75: Tests were skipped without a word

**Severity:** checks

**Issue:** Some claims are unchecked: an hour of retention at full load, [what the black-box check omits](../../docs/promises.md#the-black-box-check), and real engines, except through recordings, unless `scripts/test-engines` runs. In that check's latest run, 2 of 27 scenarios failed, on K404 and K440, and one was inconclusive. Others have failed in earlier runs. No test shows these gaps

**Workaround:** Run `scripts/soak` and your engines on your own hardware

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** A missing program, engine, privilege or commit showed only in a count.

**Cause:** pytest lists no skips by default.

**Fix:** Every run lists each skip with its reason. Real engines still run only if they are configured.

**Test:** None: it is `-rfEs` in pyproject.toml.

**Cost:** None.

**Failed attempts:** None.
