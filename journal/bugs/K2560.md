# K2560: the watchdog crashed beside an AMD or Intel GPU

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K53](K53.md) caused it, and no release has it.

**Symptom:** On a machine with such a GPU, the watchdog exited as soon as an engine of another user ran, which is the default.

**Cause:** The query passed `user` to a subprocess of the event loop, which uvloop refuses with `ValueError`. Its test ran on asyncio's loop, and as the engine's own user.

**Fix:** `setpriv` changes the user. Without that program the watchdog logs a warning, and counts the configured watts.

**Test:** `tests/node/test_power_limits.py::test_limit_of_another_vendors_gpu_comes_from_the_kernel`, now on uvloop and with another user

**Cost:** None.
