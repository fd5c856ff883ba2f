# K204: The forwarding table was not replicated with the registry

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro that missed the first table never got it, and ran a tenant that was fixed to another metro.

**Cause:** Only routers that had a table, and traffic, exchanged tables.

**Fix:** The registry's periodic pull also carries the table and the settled IDs.

**Test:** None. Its test was deleted when idempotency keys and the forwarding table were redesigned.

**Cost:** None measured.

**Failed attempts:** None.
