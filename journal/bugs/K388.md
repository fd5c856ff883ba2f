# K388: An external watchdog that exits with or before the agent leaves the owner's engine stopped

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After one cancelled stream, both processes got SIGTERM and exited with 0. The idle Ollama stayed stopped.

**Cause:** Only the watchdog returned an engine to its owner, and only if the agent had exited before. The fixes of [K194](K194.md), [K278](K278.md), [K300](K300.md) and [K369](K369.md) each covered one more case of that order.

**Fix:** One rule, in `node/watchdog/exits.py`: an owner's engine is under the lease until both have exited cleanly, and whichever exits last continues it. An external watchdog also waits for an agent that begins to stop within 1 s of it, which lets that agent's streams finish.

An agent that is stopped later may not signal an engine of another user, and `CAP_KILL` would let the process that faces the network signal every process of the home. So an exiting watchdog passes it pipes that signal only that engine, with the credentials of the process that set their target (`node/watchdog/exit_handover.py`). An agent that is killed loses them, and the engine then waits for a watchdog.

**Test:** `tests/node/test_exits.py` is a table of exits on real processes, also with two users.

**Cost:** While an engine may have work, an external watchdog's exit takes 1 s longer, or up to 70 s beside an agent that drains. A second signal ends the wait.

**Failed attempts:** None. Continuing the engine at every clean exit of the watchdog was rejected: its restart during a cut would exceed the lease.
