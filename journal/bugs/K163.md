# K163: A superseded home kept serving neighbouring metros

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a home's ID was enrolled on a new machine, the old machine still got prompts from a neighbour, and the two displaced each other's
link.

**Cause:** The latest used certificate was recorded only in the home's own metro, in a kind of entry that is not replicated. Reading the code showed
two more gaps: a link that opened before the router had read its registry was never checked, and neither was an open link.

**Fix:** Every metro records the serial numbers that it sees in `used_serial_numbers`, which is replicated, and whose highest value wins whatever the
clocks say. Links from before the first read are checked after it. An open link is closed once a certificate of a later enrolment has been used;
renewals close none.

**Test:** `tests/registry/test_changes.py::test_unused_certificates_are_ordered_by_their_issue`

**Cost:** One more registry entry for each home in every metro. A neighbour that the new machine does not reach learns only through replication, which
takes seconds. A router of 0.7.0 passes the entries on, but does not enforce them.

**Failed attempts:** Replicating `homes` itself was rejected: lists and alerts take its entries for the metro's own homes. Keying by the ID alone was
rejected, because a home that had moved to another metro would have been locked out by its old record.
