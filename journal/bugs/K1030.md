# K1030: A connect timeout could leak an engine's slot

**Status:** fixed

**Found by:** a soak run on starved cores

**Symptom:** The agent logged `RuntimeError: the handler is closed`. The attempt's stop was cut short, and the call kept its slot and its socket.

**Cause:** The timeout fired just after `connection_made`. uvloop had closed the transport, but its `is_closing` stayed false, so the cancel called `write_eof`.

**Fix:** `EngineConnection.abort` drops the transport first.

**Test:** `tests/node/test_http_clients.py::test_connect_timeout_just_after_the_connection_closes_its_call`
