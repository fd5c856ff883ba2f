# K52: A wrong `pid_path` was accepted

**Status:** fixed

**Found by:** the project's records

**Symptom:** The watchdog stopped an unrelated server, and the engine ran on.

**Cause:** Any listening port was enough, and for another user's process, any process of that user. The first fix compared the port, but not the address.

**Fix:** The process and its descendants must hold every socket that can accept a connection to `url`: those on its address, or else the wildcard's if the address is local. If their descriptors are hidden, the socket must belong to their user, who has no process outside that tree. A process without the socket is accepted only while nothing listens there and the engine has not been ready.

**Test:** `tests/node/test_command.py`, `tests/node/test_engine_lifecycle.py::test_engine_must_hold_every_socket_that_serves_its_url`

**Cost:** An engine behind a proxy or in another network namespace is withheld, as is that of another user who runs further processes. A host name is resolved once per watchdog process; until then, all sockets on the port must be the engine's. A `pid_path` that names the proxy itself cannot be told from an engine.

**Failed attempts:** None.
