# K348: One tenant's polls stalled the adoption of another tenant's streams

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 450 polled prompts of 900 KB, a router's crash silenced other streams for up to 27 s and restarted some, and polls got 503.

**Cause:** Since the fix of [K129](K129.md), each Responses poll of a silent owner's request read its whole prompt, without a limit or a tenant,
in the queue that claims use.

**Fix:** A router's polls read at most 512 KiB at once, or one larger prompt, in their tenant's turn. Any other poll waits for an owner.

**Test:** `tests/simulator/test_poll_limits.py::test_polls_read_a_bounded_amount_of_prompts_at_once`. On real processes, the longest silence fell
from 6.5 s to under 3 s in two runs.

**Cost:** A poll beyond that limit exceeds its `wait` until the adoption, as in 0.7.0.

**Failed attempts:** None.
