# K241: SIGHUP ends a router that is starting

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A SIGHUP 0.3 s after the start ended the router. systemd counts the unit as active by then, so `systemctl reload` and `push` can send
one.

**Cause:** `serve_router` (`router/main.py`) installs the handler only after its listeners have started.

**Test:** `tests/known_issues/test_operator_finds.py::test_sighup_does_not_end_a_starting_router`.
