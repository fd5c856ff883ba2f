# Keeping homes linked

| Problem | Options | Choice and reason |
|---|---|---|
| One timeout covered DNS, every address and TLS | asyncio's `happy_eyeballs_delay`; aiohappyeyeballs | The library, since uvloop's `create_connection` lacks the option. Lookups have their own threads, because libuv's few also serve the panel's host |
| An expired certificate fails the TLS handshake of its renewal | Turn off the port's date check; sign the request | A signature by the old key in the body. The TLS configuration stays standard, and a replay only certifies the same new key |
| "A later certificate" needs an order | Issue times; a counter | A generation in the serial number, since issuers' clocks can be wrong. It counts when it is used, not when it is issued, so a lost reply strands nobody |
| A certificate from an issuer whose clock is ahead | Reject it; keep it | Rejecting would strand a home whose own clock stays behind. It is kept in memory and installed once valid |
| A revoked home made one handshake a second with each router | Back off on every failure; only on refusals | Only on refusals, to 5 minutes. An unreachable router is still dialled each second, because adoption waits for that link |
