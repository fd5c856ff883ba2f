# K45: Two attempts computed at once

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** For about 5 s on a home that was cut off, and for 7 s on one that had linked again.

**Cause:** The owner placed the next attempt as soon as no router reached the home, whose own timeout is 10 s. A cancel that found no link was never
repeated.

**Fix:** The owner repeats the cancel on each new link, and places the next attempt only after the answer, or after 11.5 s. A node that gets a later
attempt of a request stops the earlier one. An engine that ignores cancels still computes until the watchdog signals it.

**Test:** `tests/simulator/test_overlap.py::test_attempts_never_overlap_if_a_home_is_cut_off` and `test_cancel_is_repeated_when_the_home_links_again`

**Cost:** A request whose home is cut off, hangs or dies without notice starts again 11.5 s later than before, unless the home returns sooner. A reset
link does not prove that the agent is dead, so that case waits too. Moves that the home reports, such as reclaims, are as fast as before.

**Failed attempts:** None.
