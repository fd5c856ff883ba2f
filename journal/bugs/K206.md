# K206: One of two concurrent `forwarding set` commands had no effect

**Severity:** wrong

**Issue:** One of two concurrent `forwarding set` commands can have no effect if they reach different metros first

**Workaround:** Run one at a time, and check `forwarding show`

**Status:** partly fixed. Commands that different metros order can collide.

**Found by:** an independent model-run test

**Symptom:** Both exited 0, and only the routing with the higher hash applied.

**Cause:** Read, modify and merge, without a condition.

**Fix:** The first metro that answers refuses a routing whose version it already has, and the command starts again. A command also starts again if it
then finds a rival of its version that has won. Two commands that different metros have ordered, as with different values of `--metro`, can still
collide.

**Test:** `tests/metros/test_one_url.py::test_concurrent_commands_all_take_effect`

**Expected failure:** `tests/known_issues/test_metro_settings.py`. Its metros do not replicate, so the second command always precedes the arrival of the first.

**Cost:** Two more calls for each command.

**Failed attempts:** None.
