# A request as a state machine, and who keeps it

## Problem

A request's state was eight flags and the position of a coroutine. Flex work, blame, partial billing and forwarding would each have added
flags. Directed tests on real processes also showed these faults:

- Moved work was dropped after 60 s without a slot.
- When only the owner lost a home, two attempts computed for 4 s.
- Between two routers that could not reach each other, a cancel hung until the generation ended.
- When all home links were dark for 3 s, every router ended its session.

## The machine

`requests/state.py` has 12 phases and one table. Tokens bypass it. A random driver checks its invariants on 3,000 orders of events.

## A lost link

| Option | Result |
|---|---|
| Wait out the node's 10 s limit on unclaimed work | Not built: every killed agent would cost its streams 10 s |
| Relay the cancel through another router | Not built: it ends the overlap, but still restarts the stream |
| **Offer the request to four routers; one whose ping the home answers claims and adopts it** | Six of six real streams ran once, with no restart |

The claim needed no new safety argument, since it is the adoption's compare-and-swap without the condition that the owner is dead. The same
claim serves a query whose owner is unreachable: across a real partition, cancels, deletes, polls and repeats took 3.3 to 4.5 s.
A cancel flag in the record was the first idea. The owner would have had to poll it, and it would not have helped a poll or a repeat.

Transfers also replaced the rule that a router with mostly silent links ends its session. The cost is that the streams of a router that is cut
off from homes alone pause for over 5 s instead of 2.5 s. Two readers on opposite sides of a partition can take a request from each other every 3 s, which costs a
replay each time.

Replacing an attempt whose link had stopped answering was removed: its cancel cannot arrive either, so both attempts computed.

### An outage of the home's own network

An outage of 4 s closed the links, because TCP's backoff stretched it beyond their 5 s timeout. No router reached the home, so its streams were cut,
although it redialled a second later and kept its attempts for 10 s.

| Option | Result |
|---|---|
| A longer timeout for links | Not built: homes of 0.8.0 close theirs after 5 s anyway, and a new connection has no backoff |
| Repeat the offers to other routers | Not built: eight calls for each stream and round, and a lone router gains nothing |
| **Wait 4 s for the redial, and then claim and adopt the request as another router would** | No cut after simulated outages of 4, 5 and 6.5 s |

The client of a home that is really gone learns it about 3.5 s later. Its next attempt starts no later, because the wait for the old one's stop now counts from the link's close.
A link that was closed while it answered gets no wait: its agent has died, or has sent an invalid frame that a replay would repeat.

## Blame

Trusting a refusal by the home's recent record cannot be right, since a home that has just broken has a good one. With such a rule, one broken
home of four failed 866 of 1,800 valid requests. So every refusal gets a second home's opinion, which costs an invalid request one more engine call.

A penalty on the home's rank did not keep a retry away from it. In the simulator, a dead engine was idle and took four attempts of one request within 0.3 s.
A retry now excludes the homes that failed the request: for 10 s, or after a crash for as long as another home is usable.

Failing a request at its second crash also failed a bystander of two other requests that crashed engines while decoding: 1 of 60 simulated streams.
The second crash is now final only at the same point of the output, by the node's count. The router's own count lags by up to 40 tokens, which still matched that bystander.

## What the random faults found

- A claim with revision 0, from an unfinished edit, means "the key is absent", and revived a finished request in 1 of 300 seeds.
- A fetch that raced with a delete returned the text although the delete had erased its pending bill, in 2 of about 1,500 seeds.
