# K1931: A router under its systemd unit got no huge pages

**Status:** fixed

**Found by:** an independent model-run test, with a seccomp filter in place of the unit's.

**Cause:** `SystemCallFilter=@system-service` lacks `mincore`, so no page seemed resident. No release had this.

**Fix:** The routers' units allow `mincore`. The fix has not run under systemd. A pass is also skipped if the process has no descriptor for its list of mappings, where the error would have stopped the router.

**Test:** `test_routers_unit_allows_the_check_of_resident_pages` and `test_pass_is_skipped_without_a_free_descriptor` in `tests/router/test_huge_pages.py`.
