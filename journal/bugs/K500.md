# K500: An owner's engine of root was suspended or withheld under the systemd units

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The watchdog had its unit's user and capabilities, and `CAP_SYS_PTRACE`. A real Ollama of root that led no process group was suspended in a loop and never served. Any engine of root was withheld after a change of `node.toml`, until the watchdog was restarted.

**Cause:** The kernel clears all capabilities of a process that changes its effective user to root and back. The fix of [K388](K388.md) did that for each target of the stop timer, which failed at the second, and in the watchdog itself.

**Fix:** The stop timer changes its user once for all targets. For an engine of root, the watchdog sets the handover's targets in a child process.

**Test:** `tests/node/test_root_engines.py`

**Cost:** None.

**Failed attempts:** None.
