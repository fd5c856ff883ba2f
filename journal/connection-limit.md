# Idle connections go before working ones

**Problem.** One tenant had 286 running streams, and 2,500 others kept four idle connections each. At the limit the router evicted from the tenant with the most connections, and cut 279 of the streams.

| Option | Result, by reasoning unless it has a figure |
|---|---|
| The largest tenant's idle connections, then anyone's, then its working ones | No stream was cut. But five new connections in their handshakes form a larger account than a tenant with four idle ones, so they evict each other. With none idle, a client without a key cuts a stream |
| Never close a working connection; a tenant may hold 32 times what remains free | A tenant with slow uploads or long polls keeps 97% of the router for as long as it likes |
| **Separate limits for idle and for working connections** | Chosen |

Working connections stay 1/64 below the limit, so a new connection always replaces an idle one, in constant time. Only a call with a valid key can close a working connection, and only one of a tenant that has more.
That tenant gets 429 already 1/64 earlier. Otherwise it would refill each slot that a small tenant frees, and lose a stream to that tenant's next call.

The API's other limits close nothing that works. Memory, readers and CPU budgets refuse or delay the new call, and only unused accounts are removed.
A repeat that waits for its request no longer holds its tenant's query slot ([K558](bugs/K558.md)).
