# K42: Some ports need no credentials

**Severity:** security

**Issue:** The admin port serves `/metrics`, with tenants' names, and `/status` without a token. Without a fleet file, the API, the admin port and etcd default to plain HTTP

**Workaround:** Deploy from a fleet file, and firewall the admin port

**Status:** open. A connection without TLS is a [limit](../../README.md#limits) of the design. The defaults and the routes without a token are not.

**Found by:** the project's records

**Why it remains:** A connection that an operator configures without TLS has no peer identity to check.

**What a design could avoid:** The admin port serves `/metrics`, with tenants' names, and `/status` without a token, also with TLS. Outside of `hearthline deploy generate`, the API, the admin port and etcd default to plain HTTP.
Requiring a token and TLS would avoid both, but would break existing scrapers and configurations.

**Expected failure:** `tests/known_issues/test_access_control.py`, for `/metrics`.

**Failed attempts:** None was built; this is an argument, not a measurement.
