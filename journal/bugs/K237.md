# K237: The spawned watchdog imports modules from the working directory

**Status:** open

**Found by:** an independent model-run test

**Symptom:** An agent was started as root from a directory with a `token.py`. Its watchdog ran that file as root and failed to start, so the home
never served.

**Cause:** `WatchdogLauncher.supervise` (`node/watchdog/launcher.py`) runs `python -m hearthline` without `-P`, which the stop timer and the installer
pass.

**Test:** `tests/known_issues/test_operator_finds.py::test_watchdog_imports_nothing_from_the_working_directory`.
