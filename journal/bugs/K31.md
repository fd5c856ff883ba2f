# K31: The watchdog withheld capacity that the lease allowed

**Status:** fixed

**Found by:** the project's records

**Symptom:** An engine that was suspended in a partial cut stayed idle until the cut ended.

**Cause:** A continued engine computes its old work until it reads the cancels, so the lease must cover all of it.

**Fix:** After 60 s, an engine is killed if the lease covers one slot, and restarts without that work. That now includes an owner's engine, whose service manager restarts it. Only a managed engine takes that power from another engine's abandoned work ([K294](K294.md)).

The manager may start the engine during a later cut ([K465](K465.md)). The watchdog now looks for the new process every 0.02 s, and suspends it within 0.03 s of its entry in `pid_path`, against up to 0.35 s before.

**Test:** `tests/node/test_watchdog.py::test_owners_engine_is_restarted_under_a_lasting_cut_that_covers_a_slot`, and the test after it

**Cost:** A model load. An owner's engine without the service manager that the manual requires stays down.

**Failed attempts:** With the managed engines' rule on power, two owner's engines with abandoned work killed each other in turn under a budget for one GPU.
