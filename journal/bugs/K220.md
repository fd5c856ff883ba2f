# K220: The report charged cut streams to the wrong event, and hid a home that got no work again

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router's kill showed no cut stream, and an earlier reclaim showed them.

**Cause:** An event's window held the requests that arrived after it. An infinite time of return was left out.

**Fix:** A cut counts for the latest event before it. `unreturned_count` gives the homes that got no work after the undo.

**Test:** `tests/testbed/test_event_figures.py::test_cut_stream_counts_for_the_latest_event_before_the_cut` and
`test_home_that_gets_no_work_again_is_counted`

**Cost:** None measured.

**Failed attempts:** None.
