# K60: A repeat can be refused while its request exists

**Rank:** 3

**Issue:** A repeat of an accepted `Idempotency-Key` can get 429 or 503 although its request runs

**Workaround:** Keep retrying with that key

**Status:** open

**Found by:** the project's records

**Symptom:** A repeat of an accepted `Idempotency-Key` gets 429 in an overload, and 503 while a metro that may hold the key is down.

**Cause:** An overloaded router limits its key lookups, and waits only briefly for the one replica that it asks first. Only the metro that stores a key can answer for it.

**Fix:** None makes the repeat attach. A 429 to a keyed call now says that an earlier call's request may be running, and to retry with the same key. Its status, code and timing are unchanged.

No immediate answer can say more. Take two histories: in one, another router has accepted the key, and in the other nobody has. A router whose journal is slower
than the busy reply's 150 ms, or that has no lookup left, has the same state in both, so it sends the same reply. That can be neither the request nor "nothing runs".
A completed lookup does not prove absence either, because the first call may not have committed yet. Copying each key to every router before its acceptance would
only move the wait: one silent router would stop all keyed requests. The remaining choice is the status. A 503 would go to new keyed requests too, which
must get a busy reply. Retries cannot be singled out, because SDKs mark the retry of a 429 in the same way.

**Test:** `tests/api/test_chat.py::test_busy_reply_does_not_deny_an_earlier_call_with_its_key`. `tests/simulator/test_keys.py::test_repeat_attaches_in_an_overload` shows the 429 without a lookup. With one, a repeat now attaches in spite of a slow leader.

**Failed attempts:** Without `KeyLookup.resolve_overload`, every refusal waits for its lookup. That was not kept.
It gives up the busy reply within 150 ms, which `test_overloaded_owner_waits_for_a_slow_key_lookup_only_for_a_repeat` requires for a new key,
and beyond 50 lookups a second a repeat still gets 429. Without that limit, a flood of refusals would load the journal.
The 503 cannot be removed, because the outcome is stored only in the metro that is down.
