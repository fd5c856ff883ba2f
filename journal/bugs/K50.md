# K50: A flood delays or refuses some requests of another tenant

**Status:** open

**Found by:** the project's records

**Symptom:** Beside 15,000 connections with large headers, 92 to 96% of a light tenant's requests were on time, and 85% at ten times a router's peak.
Beside a tenant that filled the journal, one stream got 503.

**Cause:** The accept backlog and the router's core are shared before a call's tenant is known. A burst of prompts can reach a small journal's quota
before its tenant is refused.

**Test:** `tests/known_issues/test_time_limits.py::test_burst_of_flex_prompts_leaves_room_for_another_tenant` shows the 503, with a quota of 5 MB. The
simulator has no CPU time and no sockets, so only `scripts/isolation-benchmark` and `scripts/overload-benchmark` show the rest.

**Failed attempts:** No fix was tried, for lack of time.
