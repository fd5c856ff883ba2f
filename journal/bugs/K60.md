# K60: A repeat can be refused while its request exists

**Status:** open

**Found by:** the project's records

**Symptom:** A repeat of an accepted `Idempotency-Key` gets 429 in an overload, and 503 while a metro that may hold the key is down.

**Cause:** An overloaded router limits its key lookups and does not wait for a slow one. Only the metro that stores a key can answer for it.

**Test:** `tests/known_issues/test_metros.py::test_repeat_attaches_in_an_overload` shows the 429.

**Failed attempts:** No fix was tried, for lack of time.
