# K234: A home never saved a trust list that arrived while its disk was full

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After its next restart the home trusted only the old root, and needed a new token.

**Cause:** The save was tried once. The agent had the list in memory, so it ignored later copies.

**Fix:** The agent repeats the save every 2 s until it succeeds.

**Test:** `tests/node/test_links.py::test_list_is_saved_once_the_disk_has_space_again`.

**Cost:** None.

**Failed attempts:** None.
