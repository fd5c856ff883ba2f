# K108: A keyed repeat was validated as a new request

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After its previous response had expired or been deleted, or the catalogue had changed, a repeat got a final 400 or 404 although its
request could still be fetched.

**Cause:** The conversation and the catalogue were checked before the key was looked up.

**Fix:** Such a refusal is now a value. With an idempotency key, the router first asks every metro that may hold the key, and attaches if the body's
hash matches. If it cannot ask, the reply is a transient 503. The lookup uses the existing `FindClaim` call, so routers of 0.7.0 answer it.

**Test:** `tests/metros/test_one_url.py::test_repeat_attaches_although_its_parent_is_deleted` and
`test_repeat_attaches_although_the_catalogue_now_refuses_it`

**Cost:** One journal read for each refused request that has a key.

**Failed attempts:** Forwarding the submission with a field that forbids its creation was rejected: a router of 0.7.0 would ignore the field and run
an empty prompt.
