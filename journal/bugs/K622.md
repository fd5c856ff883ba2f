# K622: A stolen router can act for any tenant in any metro

**Severity:** security

**Issue:** Until it is revoked, a stolen router can submit requests for any tenant that has a valid key, and read, cancel or delete any tenant's requests by ID, in every metro

**Workaround:** Replace its credential for the object store, revoke it, and review the usage of that period

**Status:** partly fixed. A forwarded submission needs the hash of a valid key of its tenant.

**Found by:** reading the code

**Cause:** A metro trusts another router's statement of the tenant. The key's hash in a call finds a revocation that the caller has missed. It proves nothing, because every router reads every hash from the registry.

**Partial fix:** The owner skipped its check if `key_hash` was empty, and now always checks. That protects only unknown tenants and those without a valid key, and gives each forwarded bill a key ID.

**Test:** `tests/simulator/test_registry_staleness.py::test_owner_refuses_a_forwarded_submission_without_a_key_of_its_tenant`

**Why it remains:** `RequestReader.answer_peer` still skips the check for a query without `key_hash`. A stream's continuation, a submitter's fetch, a receipt and an abandon have none, so that a revocation cuts no accepted request.
Requiring it of the other queries would stop no thief: it can copy a hash, or read the outcome by a submitter's fetch.
It finds request IDs in the object store, where one credential also reads and writes every metro's archive and usage. In its own metro it writes the journal directly.

**Fix to try:**

- Derive a signing key from each API key, and keep only its public key in the registry. The entry router signs each forwarded call with its time, and the owner verifies that.
  Later calls of an accepted request carry a random token that the owner returned. A thief could then act only with keys that clients had sent to it. Existing keys would need one use, or a rotation, to register a public key.
- Give each metro its own credential for the object store, limited to its prefixes and to reading the registry and appending to it.

**Failed attempts:** None was built.
