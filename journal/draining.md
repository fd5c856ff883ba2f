# Draining a router behind a load balancer

**Problem.** A restart must cause no error for an SDK without retries. `scripts/deploy-benchmark` counts them: real processes behind
HAProxy with its default health checks, and the Python and Node SDKs. Each row is one run, on 32 cores at a load average of 15 to 110.

| The router, after it turns unready | Routers, longest stream | TCP mode: errors of calls | HTTP mode |
|---|---|---|---|
| Refuses after 5 s | 2, 15 s | 5 of 602 | |
| Refuses after 7 s, and closes idle connections | 3, 180 s | 9 of 14,112 | 0 of 14,080 |
| Also serves one more call on each open connection, and closes it only after 6 idle seconds | 2, 130 s (HTTP: 150 s) | **0 of 8,662** | 0 of 5,081 |

A stream that began before the drain has no `Connection: close`. When it ends, the Node SDK sends its next request on that connection
at once, so closing it only turns a 503 into a reset. The price of serving that call is a drain of up to two streams' length.

The first load found no error at all: its Python clients only streamed, and that SDK reuses no stream's connection. The short test
also passed on the second design, until the Node SDK had long streams on the router that it restarts.

## The rules as built

SIGTERM drains a router. It reports unready, and refuses new requests 7 s later, by when the load balancer must have noticed, or at once if it was idle.
Connected streams finish, and each open keep-alive connection may make one more call. So a drain can last as long as two streams, up to
`drain_timeout_s`. While a journal is down, it also waits up to 5 minutes to bill delivered answers.
Other routers adopt the remaining requests. SIGINT or a second signal hands them over at once.
