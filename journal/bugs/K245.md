# K245: A cancelled generation ran to its end

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A cancel was answered `cancelled`, and the engine generated for 53 s more. It happened if the owner missed the reply to the outcome's
commit, if a delete preceded that write's retry, or if the cancel's router reached neither the owner nor the home.

**Cause:** A router that lost a request told the node nothing, and its open link kept the node's timeout from starting. In the third case it never
noticed the loss.

**Fix:** It releases the attempt, which the node stops unless another router adopts it within 5 s. A router that takes a request over for a cancel
rewrites the key `takeover`, which every heartbeat reads, and each owner then checks its records. The three cases stopped after 5.8, 1.2 and 5.4 s.

**Test:** `tests/simulator/test_overlap.py::test_cancelled_generation_stops_if_its_owner_misses_the_commit` and
`test_generation_stops_after_a_cancel_that_reaches_neither_owner_nor_home`

**Cost:** One more key in each heartbeat, and one sweep by each busy router after such a takeover. If that write is lost, the owner notices at its
next regular sweep.

**Failed attempts:** The regular sweep alone missed the 10 s: it runs every 5 s times the number of routers.
