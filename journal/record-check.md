# The record check of release 0.10.0

An independent model-run test made this check after the last change to the source.

Commit 92923698. Thirteen runs of real processes, with an entry, two metros and fake engines, recorded 117,217 calls under 262 faults and upgrade steps. The checker found all 24 violations that were planted in one record.

The runs, with calls / faults: three concurrent faults 10,791 / 35 and 11,848 / 38; faults of up to 130 s 6,532 / 8; restores 7,767 / 13 and 8,790 / 14; forced recoveries 8,774 / 19; restores with SQLite 9,818 / 18;
delay and loss 8,310 / 21; overload 9,847 / 19 and 10,155 / 20; upgrade from 0.9.0 8,281 / 17; mixed releases 7,183 / 28; rollouts 9,121 / 12.

| Promise | Verdict | Evidence and gaps |
|---|---|---|
| P1: one final outcome | Held | 13,882 requests. Another 1,231 around a journal's recovery had an outcome or gave 410 |
| P2: one attempt, one completion | Held | 16,585 streams, 13,922 completions |
| P3: the power lease | Held | 71,778 samples of the engines' logs |
| P4: busy, not queued | Held | 773 refusals, with a tolerance of 0.3 s. Late starts were not checked |
| P5: tenants are isolated | Held for IDs | 696 calls with another tenant's ID. Crashing, starving and homes' networks were not checked |
| The brief | Held | Outcomes, streams, power, refusals and moves. Throughput, first-token times and herding were not checked |
| Outcomes and streams | Held | 155,747 replayed chunks, 1,354 cancels, 697 answers through the project's client |
| Idempotency keys | Held | 7,838 keys had one ID each |
| Responses and conversations | Held | 11,335 listings of items. Truncation and size limits were not checked |
| Files and batches | Held | 177 batches. Invalid lines, expiry and size limits were not checked |
| Storage, retention and erasure | Held | 3,350 deleted texts had left the object store. Expiry, quotas and damaged values were not checked |
| Journal, backup and recovery | Held | No loss beyond the unarchived outcomes of a recovered journal (K6) |
| Metros | Held | Every run forwarded requests. Draining a metro was not checked |
| Power and homes | Held | As P3. Silent panels and quiet hours were not checked |
| Engines | Not checked | |
| Overload and fairness | Held for refusals | As P4. Fair shares and routers' memory were not checked |
| Isolation and credentials | Held for IDs | As P5. Credentials were not checked |
| Registry | Broken by K2617 | 1 of 10,313 calls with a revoked key was accepted, just after `applied` |
| Billing, limits and homes' pay | Broken by K2615, K2616 and K248 | A limit on tokens was exceeded by 16% in an upgrade and with a paused router. 1 of 284 cancelled streams had no output billed. Spend limits and pay held |
| Rollouts | Not checked | Requests kept their promises during a rollout. Its own rules were not checked |
| Upgrades and deployment | Held | The upgrade from 0.9.0, drains and mixed releases. Migrations and `push` were not checked |
| Operations | Held for errors | 36,887 errors had `x-should-retry`, and no process crashed. The rest was not checked |

The checker reported 28 violations, of which K2615, K2616, K2617 and K248 explain 10. The others:

- 12 were calls to a router that was itself paused for 70 s (K47).
- 3 were 17 batch lines and one answer without bills. They ended in the 2.5 s before a metro's power cut, after which its journal lost every disk (K6).
- 2 were refused requests that routers of 0.9.0 counted as usage (K1297, fixed in this release).
- 1 was a call with another body under a used key, and a lost previous response. It got the 400 of the second error instead of the 422 of the first, and ran nothing.
