# K1548: an enrolment under another metro's ID locked out that home

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `home token` accepted the ID, and the first home could not renew its certificate.

**Cause:** A reused ID could not be told from a home's move.

**Fix:** The admin port and the enrolment port refuse such an ID unless its home is drained.

**Test:** `tests/operations/test_homes.py::test_id_of_another_metros_home_needs_a_drain`
