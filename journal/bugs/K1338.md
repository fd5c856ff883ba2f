# K1338: A steady slow reader was disconnected

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A download that was read at 25 KB/s got a reset after 30 s.

**Cause:** The timeout waited for the socket to become writable, which needs a third of its buffer to be free.

**Fix:** It ends a connection only if the client has acknowledged nothing in that time.

**Test:** `tests/api/test_metering.py::test_steady_slow_reader_is_not_disconnected`
