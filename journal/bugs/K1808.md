# K1808: a renamed metro refuses its homes

**Status:** open

**Rank:** 3

**Issue:** After a metro's renaming, its homes do not serve until they enrol again

**Workaround:** [Enrol them again](../../docs/deployment.md#rename-a-metro)

**Found by:** an independent model-run test

**Cause:** A home's certificate and configuration name its metro, and routers accept only their own metro's and its neighbours' homes ([K1373](K1373.md)).

**Test:** `tests/simulator/test_renamed_metro.py::test_homes_serve_their_renamed_metro`

**Failed attempts:** A prototype let the routers admit the homes of their earlier name. In the simulator, 0 of 20 calls were then served. By reading, an agent closes the links of a metro that its stored directory does not list as its own or a neighbour.
It also renews its certificate only through its own metro. Agents of release 0.9.0 do both, so no change of the routers suffices.
