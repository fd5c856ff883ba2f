# One view of the fleet

**Problem.** The dashboard showed one router's counters, and stayed green while another router or a replica was dead, or no home had power.

| Option | Result |
|---|---|
| The browser calls every admin port | Not built: it needs CORS, and a route from a phone to every server |
| Routers write their figures to the journal | Not built: the view would fail together with the journal |
| Queries over the routers' links | Chosen. Any router asks one router of each metro, which asks its peers |

With real processes on a busy machine (3 metros, 5 routers, 15 homes, single calls), `/fleet` took 16 ms with one router dead, and 1.3 to
1.7 s with another one paused.

Sessions cannot show a dead router, because a crash and a clean stop both delete one. So routers exchange a roster, and a stopping router
removes itself. The roster is in memory: if all of a metro's routers restart at once, only `status` and Prometheus still expect a missing one.

The first fleet history kept only the intervals that every metro had. The browser test showed that one restarted router erased it all. Now
a new router copies its peers' history, and the fleet adds up what exists.
