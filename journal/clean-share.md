# The fleet's own clean share

**Problem.** Only the benchmark could measure the project's main figure. The dashboard had a refused share and an on-time share, which miss cut streams and cannot be multiplied.
`status` said "4 idle" with 10,240 unfinished flex requests, and no command named a bad home.

## Where to count

| Option | Result |
|---|---|
| At the request's owner | Not built. It sees no refusal of an entry, counts a forwarded refusal once for each metro that was tried, and cannot tell a cut stream from an unseen move |
| From the usage records | Not built. A refusal writes none, and they have no first token's time |
| At the router that holds the client's connection | Chosen. Each stream passes exactly one such handler |

A busy reply from the headers does not parse the body, which is what makes it cheap, and stock SDKs send no header that marks a stream. Such a refusal counts as the moving share of streams among the tenant's parsed requests.

## Against the benchmark

`hearthline bench` with an entry of 2 routers, two metros with 50 homes and 5 routers, and 40 requests/s. The fleet's figure was read from its ledger after the run. One run each, on shared cores; the runs with kills saturated them, which affects both figures alike.

| Faults | Clients | Fleet | Misses, by the clients and the fleet |
|---|---|---|---|
| 75% of the homes reclaimed for 25 s | 88.4323% of 4,478 | 88.4323% of 4,478 | 463 and 463 busy; 39 and 39 cut |
| Kills of the object store, an owner and an entry router without a standby. First design | 99.05% of 7,969 | **99.81%** of 7,482 | 63 and 0 cut |
| The same, with `router_lost` | 98.98% of 7,969 | 98.96% of 7,610 | 66 and 63 cut |

The first design was blind to the worst fault, because a dead router reports nothing. Now each router's report has its number of open streams, and one survivor counts them when the router's port refuses connections, its instance changes, or it is silent for 15 s.
Counting at the adoption was rejected: an adopter cannot tell whether the client was connected to the dead router or to an entry.

## Logs

A home's journald was rejected as the source: the agent's unit cannot read it, and it holds whatever an engine prints. The agent and the watchdog instead keep their own records, from an allow-list of fields.

Calls on a home's link reuse `Call` and `Reply` of the routers' links, behind a flag in `Hello` and `Welcome`, so release 0.8.0 gets no unknown message. The first version declined an unknown method, and a fault test rightly demanded that it close the link.

[ledger.md](ledger.md) has the CPU cost and the commands' times.

## What the figure omits

- A refusal from the headers has no parsed body, so it counts as the tenant's recent share of streams.
- `router_lost` is the dead router's count of up to 5 s earlier, and needs a survivor in its metro. The history also lacks that router's last 30 s.
- The time between client and router, and calls that reach no router, are not seen.
- The last 15 minutes are in the memory of the home's own metro. They lack a neighbour's attempts and a dead router's.

Each process of a home keeps 1,000 records of 500 characters, also across restarts. They hold no tenant's text: they omit exceptions' messages, engines' error replies, and an engine's output after its start. Control characters are escaped.

The alerts on the error budget omit `tenant_limit` and `long_deadline`.
