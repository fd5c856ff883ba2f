# K40: One or two homes could fail a valid request by refusing it

**Issue:** One or two homes could fail a valid request by refusing it

**Status:** partly fixed. That two homes can agree is a [limit](../../README.md#limits) of the design.

**Rank:** 2

**Found by:** the project's records

**Symptom:** One home's refusal stood after 30 s, although other homes were merely busy.

**Cause:** The timeout ran whatever the fleet's state.

**Fix:** It runs only while no other home is usable, and no refusal counts once an engine has generated for the request. Two homes that both refuse
first still fail it: a router cannot tell them from two honest engines, and asking every home would let one invalid request occupy the fleet.
Any smaller number of refusals can come from as many faulty homes.

**Test:** `tests/simulator/test_blame.py::test_one_refusal_does_not_stand_while_another_home_is_merely_busy`

**Expected failure:** `tests/simulator/test_blame_evidence.py::test_valid_request_completes_although_its_first_homes_refuse`

**Cost:** An invalid request can wait longer for its 400 in a busy fleet.

**Failed attempts:** None.
