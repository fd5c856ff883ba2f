# K217: A draining entry blamed the healthy metro

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** It answered `metro_unavailable` instead of `router_draining`.

**Cause:** The forwarder took its own refusal for the remote router's.

**Fix:** It returns its own at once.

**Test:** `tests/simulator/test_forwarding.py::test_draining_entry_names_itself_and_not_the_metro`

**Cost:** None measured.

**Failed attempts:** None.
