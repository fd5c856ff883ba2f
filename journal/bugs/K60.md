# K60: A repeat can be refused while its request exists

**Status:** open

**Found by:** the project's records

**Symptom:** A repeat of an accepted `Idempotency-Key` gets 429 in an overload, and 503 while a metro that may hold the key is down.

**Cause:** An overloaded router limits its key lookups and does not wait for a slow one. Only the metro that stores a key can answer for it.

**Test:** `tests/known_issues/test_metros.py::test_repeat_attaches_in_an_overload` shows the 429.

**Failed attempts:** Without `KeyLookup.resolve_overload`, every refusal waits for its lookup, and the expected failure passes. That was not kept.
It gives up the busy reply within 150 ms, which `test_overloaded_owner_waits_for_a_slow_key_lookup_only_for_a_retry` requires for the same input,
and beyond 50 lookups a second a repeat still gets 429. Without that limit, a flood of refusals would load the journal.
The 503 cannot be removed, because the outcome is stored only in the metro that is down.
