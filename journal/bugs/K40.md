# K40: Two homes can fail a valid request by refusing it

**Status:** partly fixed

**Rank:** 2

**Issue:** Two homes that serve other requests, or that break at the same moment, can fail a valid request by both refusing it

**Found by:** the project's records

**Symptom:** One home's refusal stood after 30 s, although other homes were merely busy. Two homes that refused everything were idle, so they got both attempts of a request, and nothing showed them to be wrong.

**Cause:** The timeout ran whatever the fleet's state, and any second home could confirm a refusal.

**Fix:** The timeout runs only while no other home is usable, and no refusal counts once an engine has generated for the request. The second attempt avoids the homes that have completed nothing since their last refusal, or nothing at all, unless they are most of the fleet. Customers' requests thus serve as the control requests. With two of six homes refusing everything, no valid request fails any more.

**Test:** `tests/simulator/test_blame.py::test_one_refusal_does_not_stand_while_another_home_is_merely_busy`, `tests/simulator/test_blame_evidence.py::test_two_homes_that_refuse_everything_fail_no_valid_request`, and the expected failure `test_valid_request_completes_although_its_first_homes_refuse`

**Cost:** An invalid request can wait longer for its 400 in a busy fleet.

**Why it remains:** A home that passes every control and refuses one request sends the same messages as an honest home with an invalid request. Whatever number of refusals decides, that many faulty homes can give them, and asking every home would let one invalid request occupy the fleet. No router runs an engine that could break the tie.

**Failed attempts:** A prototype needed three refusals. It passed the expected failure, but three refusing homes then failed the same valid request. Each invalid request ran on three homes instead of two, and an answer that violates its schema was generated three times, unbilled. It moves the threshold at the cost of every invalid request, so it was not kept.
