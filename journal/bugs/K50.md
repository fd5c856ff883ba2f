# K50: A flood delays or refuses some requests of another tenant

**Status:** open

**Found by:** the project's records

**Symptom:** Beside 15,000 connections with large headers, 92 to 96% of a light tenant's requests were on time, and 85% at ten times a router's peak.

**Cause:** The accept backlog and the router's core are shared before a call's tenant is known.

**Test:** None shows it, because the simulator has no CPU time and no sockets. The nearest is that of [K51](K51.md), which breaks the same promise.
`scripts/isolation-benchmark` and `scripts/overload-benchmark` measure it.

**Failed attempts:** No fix was tried, for lack of time. Five simulated floods of 200 to 2,000 requests/s left the light tenant on time.
