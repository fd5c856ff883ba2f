# K1011: A dial that timed out during a stall could crash its router

**Status:** fixed

**Found by:** a fault run on starved cores, in which a router exited with `RuntimeError: the handler is closed`

**Cause:** `TlsLink` began its handshake in `connection_made`. If the process then stalled past the dial's timeout, it read the peer's answer and opened the link before the cancel reached `create_connection`.
uvloop closed the transport without `connection_lost`, as in [K1030](K1030.md), and the next ping raised in the router's tick.

**Fix:** The handshake starts only after `create_connection` has returned.

**Test:** `test_dial_that_times_out_in_a_stall_leaves_no_link`
