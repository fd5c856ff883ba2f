# K1041: A router gave up its requests when every router had lost every home

**Status:** fixed

**Found by:** other random draws for `tests/simulator/test_references.py`, which failed for 7 of 7

**Symptom:** In a partition from all homes, a router ended its session. Its requests were adopted without their streamed text, so a reference to that text got `item_not_found`.

**Cause:** A router without homes asks whether another has any. Idle links time out later than busy ones, so the others still counted links that had stopped answering.

**Fix:** A router reports homes only if one of its links is responsive.

**Test:** `tests/simulator/test_references.py::test_reference_after_a_move_has_the_text_that_was_streamed`, with seed 3
