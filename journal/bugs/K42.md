# K42: Some ports need no credentials

**Status:** fixed

**Found by:** the project's records

**Symptom:** The admin port served `/metrics`, with tenants' names, and `/status` without a token. The API and the admin port defaulted to plain HTTP on any address.

**Fix:** Beyond loopback, a router refuses to start without `admin_tls`, and without an API certificate or `api_allows_plain_http`. Its `/metrics` and `/status` need a token there, and commands refuse an `http` admin URL. The journal already required TLS.

**Test:** `tests/operations/test_exposure.py`

**Cost:** A scraper needs a token. A generated fleet has one for Prometheus.
