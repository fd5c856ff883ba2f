# K1503: A large prompt closed a gray link at each grant

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of 0.9.0

**Symptom:** On a link with 300 ms and 3% loss, a request with an image of 690 KB failed with `attempts_exhausted` in 2 of 3 runs, and no engine ran it.

**Cause:** Both ends counted only whole messages against the link's timeout of 5 s, and the router's pings waited behind the grant. [K1501](K1501.md) was the same mistake between routers.

**Fix:** The agent counts arriving bytes as contact, and sends a report each second while a message is incomplete. [K1827](K1827.md) kept the request from completing in its first attempt. A home of 0.9.0 still closes the link.

**Test:** `tests/node/test_links.py::test_link_stays_open_at_both_ends_while_a_large_message_arrives`
