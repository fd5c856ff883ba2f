# K52: A wrong `pid_path` was accepted

**Status:** fixed

**Found by:** the project's records

**Symptom:** The watchdog stopped an unrelated server, and the engine ran on.

**Cause:** Any listening port was enough, and for another user's process, any process of that user.

**Fix:** The process or a descendant must listen on the engine's port. If its descriptors are hidden, the socket must belong to its user, who has no process outside that tree. A process without the port is accepted only while nothing listens there and the engine has not been ready.

**Test:** `tests/node/test_command.py`

**Cost:** An engine behind a proxy or in another network namespace is withheld, as is that of another user who runs further processes. Only the port is compared, not the address.

**Failed attempts:** None.
