# Panels that homes already have

**Problem.** A home needed a server of its own that answers `{"budget_watts": N}`. A mock of Home Assistant gave 401, because the node sent no token, and its states are strings.
A home without any energy manager had to run a server for a constant. Every kind must keep P3: a lease counts from a time before the panel last gave that budget.

## MQTT: when does a message's lease start?

| Option | Result |
|---|---|
| At its arrival | Unsafe. A message that waited 2 s in a stalled connection leases the old budget for 4.75 s after it was sent |
| At a timestamp in the message | Needs two synchronized wall clocks, and a payload that few devices send |
| The panel echoes a nonce | The only end-to-end proof, but no existing device does it |
| The last value stays valid for `max_age_s` while the broker answers | Suits sensors that publish every minute. Rejected: a panel that has lost the broker would keep its budget for that minute, and P3 says that silence is 0 W |
| The node publishes a marker to itself | Needs the permission to publish |
| **A round trip to the broker every 0.25 s. A message's lease starts at the request before it** | Chosen |

The round trip is an `UNSUBSCRIBE` from an unused topic, since aiomqtt has no public ping. It relies on a broker that sends an earlier message before a later acknowledgement. Only Mosquitto 2.0 was tested.
A lease is up to 0.25 s old when its message arrives, and is read up to 0.25 s later, so new work can start without a gap if messages are at most 1.75 s apart.
With a proxy that holds each message for 0.6 s, every lease started before its publication. A slow sensor needs an automation that repeats it every second, or the `http` kind.

aiomqtt 2.5 needed three precautions. It leaves the socket open if the broker's reply to `CONNECT` times out. Its exit can replace a cancellation with its own error. It reads a packet of any size, so the client uses MQTT 5, which can state a maximum.

## HTTP: stale values

Home Assistant answers with an entity's last state for as long as it runs. That is right for a slider, which has no age, so the check is optional.
For a sensor, `timestamp_path` names a field that changes with each measurement. The node times its changes on its own clock, and never parses it. The cost is that a home starts only at the first change.
After a 401 the node waits 10 s and reads the token file again. Home Assistant itself was not run: the test's server imitates its REST API.

## Fixed

The watchdog renews a fixed budget four times a second, like any other. A lease without an end would have let the agent work beside a hung watchdog.
