# K103: A forwarded request got 200 and then failed as never acknowledged

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a link outage of 5 s, background requests ended with `request_not_acknowledged`.

**Cause:** The entering router acknowledged although its confirmation had failed.

**Fix:** It sends the 200 of a stream or a background request without a key only after the owner has answered the confirmation. Otherwise it answers
503, and asks the owner to cancel.

**Test:** `tests/simulator/test_acknowledgements.py::test_forwarded_request_is_acknowledged_only_once_its_owner_has_the_confirmation`

**Cost:** One more round trip between the metros before the 200 and the first token of a forwarded stream without a key.

**Failed attempts:** The first version caused [K260](K260.md).
