# An adopter claims a request before it reads the prompt

## Problem

A home stops an attempt 10 s after its router's last message. An adopter read the record, read the prompt, committed its claim, and only then sent `Adopt`.
So large prompts ([K121](bugs/K121.md)) and slow calls ([K118](bugs/K118.md)) restarted generations that were still running.

## Options

The figures are simulated: 48 prompts of 1 MB that are read at 3 MB/s, and the slowest journal call that an attempt survives.

| Option | Restarts | Slowest call |
|---|---|---|
| Read the prompt, and then claim | 37 | 2.5 s |
| Hold the attempt before the claim | Not built. A router without the claim could prolong an attempt that its owner has replaced | |
| Let a request run without its prompt | Not built. Admission and the outcome need the `RequestInfo`, which is stored with the prompt | |
| **Claim, hold the attempt, and then read** | 0 | 3.5 s |

The hold is an ordinary `Adopt` whose events the router discards, so homes of earlier releases obey it. It is sent only if the read takes over 0.2 s, and it ends with the router's session.
A large prompt's read is repeated for 30 s. The first version released the hold after one timeout, so a journal's pause of 6 s during the adoption stopped the attempts.

A claimed request is now ownerless in memory until its prompt arrives. Queries wait for that at the adopter. Otherwise each router that a client polled would take the request again after 3 s, and start the read anew.
The read also checks the record's revision, because another router may have taken the request meanwhile.

## The cost of an immediate `Confirm`

A router used to defer `Confirm` until its next message to the home, up to 5 s later. A home therefore could not tell an idle link from a lost router, and a finished answer ran again ([K492](bugs/K492.md)).

In one run of `scripts/core-benchmark` at 150 requests/s, the immediate message raised the writes for each request from 16.6 to 17.5. The CPU time was 4.78 ms against 4.79 ms, within the benchmark's error of 2%.
