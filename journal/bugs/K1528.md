# K1528: A small upload timed out after 30 s

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 900 KiB at 25 KiB/s got 408, while 1,100 KiB passed.

**Cause:** A body of up to 1 MiB had the timeout of an ordinary call.

**Fix:** Any upload may take an hour while it makes progress.

**Test:** `tests/api/test_metering.py::test_small_upload_may_be_slow_while_it_makes_progress`
