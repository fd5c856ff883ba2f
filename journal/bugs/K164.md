# K164: An earlier, unused certificate locked out the later one

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Two machines enrolled under one ID before either had linked. In half of the cases the earlier one displaced the later one for good.

**Cause:** The generation came from the last used certificate, so both had the same, and random bits ordered them.

**Fix:** The registry records the highest issued serial number before the certificate is signed. An enrolment starts at the next multiple of 4,096
generations, which the earlier machine's renewals do not reach. Renewals from one certificate count upwards.

**Test:** `tests/registry/test_changes.py::test_unused_certificates_are_ordered_by_their_issue`

**Cost:** One more registry write for each enrolment. Format 1 still stores nothing about certificates.

**Failed attempts:** None.
