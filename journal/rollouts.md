# Rollouts

## Problem

No fix could reach a home without a visit, and nothing could ship a model. Whatever ships code to 12,000 homes is also the best way to attack or break them all, so the design starts from what may fail: the release, a router, and the home's power.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is signed | One plan with every profile and rollout, as TUF `targets` metadata. A home derives two installations from it, without and with the newest rollout, and a router picks one | Signed profiles that routers assign: a stolen router could assign any old one |
| The key | The fleet's root. Homes have it, and the trust list rotates it | TUF's four roles and its client. With one offline key and one document, snapshot and timestamp add nothing, and an online timestamp key would sit on a router. The cost is that each `rollout start` needs the root, and that only a 90-day expiry bounds a freeze. A home asks every enrolment router, so one cannot freeze it alone |
| Who installs | A third process and unit, which alone can write the code | The agent. It faces the network, and the watchdog that would run its files has `CAP_SETUID`. A broken agent could also not receive its own rollback |
| How it is told | Long polls on the enrolment port, with the home's certificate | Link messages: they pass through the agent, and need negotiation with 0.8.0 |
| How code changes | The first installation's process replaces itself with `exec`, and the service manager restarts it | A supervising parent: one more process for each role, and each signal arrives twice. A virtual environment for each release: a home needs `pip` and every dependency, where an overlay has about 4 MB |
| The watchdog's update | Agent and watchdog both stop under a lock, and one rename selects the next | Replacing one at a time: they share memory whose layout may change |
| Who drives | The enrolment router named in the metro's progress object, replaced by compare-and-swap | The operator's command: a laptop sleeps |
| Finding a slow release | Probes before and after, as the best of 3 and of 12, corrected for the GPU's other streams | Late requests alone. Late binding sends a slow GPU less work, and it is on time with that. A release that added 0.6 s to each first token left the metro at 99.96% clean |
| Telling a fault from an outage | The updater asks the panel and a router itself | The agent's lease and links: a release that loses the panel would look like a power cut for ever |
| Downloads | Chunks of 1 MB by SHA-256, relayed by the router. The files on the disk are the only resume state | Presigned S3 URLs would spare the router. They need a public bucket, and let a stolen router make homes fetch any URL. Not built |

## What failed

| Find | How it showed | Change |
|---|---|---|
| One gray link held a phase | In the first run of 100 homes, phase 2 waited the remaining 280 s for a home at 20% of 36 MB | Spare homes download too, and the last phase ends without its slowest tenth |
| The last phase started 90 downloads at once | All finished together, then compiled and synced on the benchmark's shared cores and disk. The lowest 10 s were 64%, 84% and 60% clean in three runs, with all cores busy for 7 to 9 s. The checker found 16, 0 and 14 late refusals (P4), and no violation of the lease | Only as many download as may switch, plus the spares. Only a home's modules are compiled. The benchmark keeps homes' files in memory. These three were not measured separately |
| A router could restore a withdrawn profile | By review: it makes the rollback's trial fail, and the home reverts | A home never reverts to a withdrawn one |
| Three homes could escape audits | By review: they claim a version that no honest home runs, all fail, and audits are suspended | Only the version of most GPUs can be suspended |
| A corrupt model cost a whole trial | llama-server exited at each start, and the home waited for `--trial-s` | 30 s without an engine process fail it |
| New keys in a token's configuration | A home of 0.8.0 refuses unknown keys | `home install` adds them |

## Measurements

`scripts/rollout-benchmark`: `reference.toml` at a quarter of its size, so 100 homes at 75 requests/s, with emulated links and etcd. Each home has its own agent, watchdog, updater and managed fake engines. The release is a wheel and a model of 32 MB, with a soak of 10 s. Each run had 16 cores of a VM.

| Run | Complete after | Updated homes | Clean | Lowest 10 s | Cut streams | Lease violations |
|---|---|---|---|---|---|---|
| No rollout | | | 99.97% | 99.72% | 0 | 0 |
| **With the bound on downloads** | 222 s | 98 | 99.99% | 99.86% | 0 | 0 |
| Before that bound | 281 s | 98 | 98.75% | 63.99% | 21 | 0 |
| Before it, seed 2, `--reclaim` | 267 s | 83 | 99.00% | 83.97% | 2 | 0 |
| Before it, seed 3, `--kills` in 19 homes | 274 s | 98 | 98.04% | 60.42% | 4 | 0 |

Each is one run, and at most 5 homes were unavailable at once. The homes that were not updated were still downloading, or had no power.
The last three ran two at a time on another VM, and the harness marked them invalid for saturated cores. Two also had a window of 84% when that whole VM stalled. `--reclaim` and `--kills` were not repeated with the bound.
The faulty releases below were measured before it too.

| Release, one run each | Stopped and reverted after | Homes that switched | Lowest clean share in 10 s |
|---|---|---|---|
| The agent crashes | 24 s | 1 | 99.72% |
| It cannot dial | 77 s | 1 | 99.72% |
| It blocks for 0.3 s at each call | 48 s | 1 | 99.86% |
| The engine has 0.6 of its speed | 46 s | 1 | 99.72% |
| A chunk is corrupt | 5 s | 0 | 99.72% |

On 16 homes, a crashing watchdog stopped its rollout after 19 s. A release whose updater crashes completed, since each home fell back to its first updater. Only the home's log shows that.

Single runs on shared cores:

- Publishing 2 GB took 19 s and 13 s of a router's CPU time, so uploads are now paced to 50 MB/s. Relaying took 3.4 s for each GB, from SQLite. At that pace, two routers need 5.6 hours for 5 GB to 400 homes.
- A decision of the driver takes 3 ms for 400 homes and 30 ms for 4,000, up to four times a second.
- One home rolled a wheel, llama-server (4,107 files) and SmolLM2, 1.2 GB in all. It then reverted from a junk model, and was rolled back. `unshare` and `setpriv` gave each process its unit's user, capabilities, mounts and umask. Neither systemd itself nor the system call filter was run.

## The rules as built

A home downloads while it serves, drains for up to 60 s, and restarts. It **reverts by itself** unless it links within 60 s and completes a request, or if a process exits three times.
Those timeouts stand still during a pause, quiet hours, a power cut or an outage of the network. A router sends probes before and after, so an idle fleet works too.

A home also fails for a corrupt download, a slowdown or a failed audit. The rollout **stops and reverts** in every metro that has not completed it if:

- over 5% of a phase's homes fail, rounded down; or
- the updated homes are late with or lose significantly more requests than they did before, and than the others do.

Homes that are offline, paused, short of disk space or slow to download hold no phase, and switch later. Those that fall silent in their switch do hold it.

- Routers with `enrols_homes` drive it, one taking over from another, and each relays up to 50 MB/s of downloads. It waits while the object store is down.
- A stolen router, or write access to the store, can delay or stop the newest rollout, or skip its phases. It cannot run unsigned code, undo a home's completed rollout, or restore a withdrawn one that the home has heard of. A router that holds the root's key can.
