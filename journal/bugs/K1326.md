# K1326: Waiting batch lines held their whole histories in memory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 200 batches of a 4 KB file, whose lines continued a response with an image, took a router to 3 GiB.

**Cause:** A line's prompt was built before its wait for a window, and only the line's own bytes were counted.

**Fix:** A prompt is built only once its line has a place in a window, and is charged.

**Test:** `tests/batches/test_progress.py::test_waiting_follow_up_lines_hold_no_prompt`
