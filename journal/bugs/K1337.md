# K1337: Downloads from another metro delayed other tenants' forwarded streams

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Beside four downloads over 100 Mbit/s, 36 of 40 forwarded streams were late.

**Cause:** A file's parts shared one TCP connection with the streams, and its send buffer holds megabytes.

**Fix:** Parts use a connection of their own.

**Test:** `tests/router/test_rpc.py::test_bulk_call_uses_a_connection_of_its_own`
