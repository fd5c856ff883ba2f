# K2200: The standby reported a moved request as a stopped router

**Status:** fixed

**Rank:** 3

**Found by:** a model-run reading of the code

**Symptom:** A client got its first output from the standby's replay. If that replay broke and the request moved, the stream ended with the transient `router_draining` instead of `attempt_abandoned`. No text was spliced, because each frame names its attempt and the checksum differed.

**Cause:** The standby knew only whether the dead router had sent output, and so followed the next attempt.

**Fix:** If that attempt's replay differs, the client gets the error that announced it.

**Test:** `tests/router/test_resumption.py::test_client_whose_first_output_came_from_a_replay_learns_of_the_abandonment`
