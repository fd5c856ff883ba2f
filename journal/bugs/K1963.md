# K1963: A metro accepted requests for a second after its journal had stopped

**Status:** fixed

**Found by:** a model-run trace of the unclean streams in a simulation of `majority-loss.toml`. Nearly all had been granted in the failed metro during the outage's first second, and got 503.

**Cause:** A router counts its journal as unavailable only after a write's timeout, because a refusal during an election gains nothing if no other metro can take the request.

**Fix:** A submission says whether another metro would take it. If so, a router refuses it once five writes have waited for 0.25 s without any commit. See [forwarding.md](../forwarding.md#a-journal-that-has-just-stopped).

**Test:** `test_requests_leave_a_metro_soon_after_its_journal_stops_committing` in `tests/simulator/test_forwarded_refusals.py`.
