# K230: A doubled dot in a host crashed other metros' routers

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `generate` accepted such a `public_host`, and each router that dialled it exited.

**Cause:** The resolver raises `UnicodeError` for an empty or overlong label, and the dial expected only `OSError`.

**Fix:** The fleet file and a router's file refuse such a host. A dial of one, which another router may still report, fails like any other.

**Test:** `tests/operations/test_fleet_file.py::test_host_with_an_empty_label_is_refused`, and
`tests/protocol/test_addresses.py::test_dial_of_a_malformed_host_fails_like_any_other`.

**Cost:** None.

**Failed attempts:** None.
