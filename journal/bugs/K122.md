# K122: The replay of an adoption closed the link

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** If a home's running output exceeded 5 s of its uplink, the requests were adopted again and again, and restarted.

**Cause:** The reply to the router's ping waited behind the replay, the router sent no second ping, and the node closed the link as silent. One long
message could also make the router time out.

**Fix:** While a ping is unanswered and other messages arrive, the router sends another each second. The node replays in messages of about 32 KiB.

**Test:** `tests/simulator/test_adoption.py::test_replay_that_outlasts_the_link_timeout_keeps_the_link`

**Cost:** The link counts as gray during the replay. A home of release 0.7.0 still replays an attempt in one message.

**Failed attempts:** None.
