# K237: The watchdog imported modules from the working directory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A file there ran as root, and the watchdog failed.

**Cause:** It was started with `python -m` without `-P`.

**Fix:** It gets `-P`.

**Test:** `tests/node/test_command.py`

**Cost:** None.

**Failed attempts:** None.
