# The power lease and its enforcement

## Problem

A home must be within its budget 3 s after a cut, also when its uplink is down, its panel is silent, its
agent is paused or dead, or its engine ignores a cancel. Every second of the notice that streams cannot
use means more restarted streams. The timeline is in [docs/homes.md](../docs/homes.md).

## One rule

Each answer of the panel leases its watts for 2.75 s from when it was asked for. New work must fit the
newest lease, and running work any unexpired one.

| Option | Why not |
|---|---|
| The panel pushes a cut | A lost message means unlimited power, so silence needs a second mechanism |
| A router grants the lease | The home could not stop while cut off |
| Count from when the answer is read | An agent that wakes from a pause would take an old answer for a new lease |
| Stop everything at the notice | It restarts the streams that would have finished in 2 s |

At first agent and watchdog both polled. Their skew cost streams 0.25 s of the notice, and a panel that serves one connection
starved the watchdog, which suspended an engine while the agent saw a full lease. Now the watchdog alone polls, and relays each answer.

## Knowing that an engine has stopped

| Evidence | Verdict |
|---|---|
| We closed the socket | None. In an earlier prototype llama-server went on with a long prefill for 6 to 8 s |
| The engine closes its side after our half-close | Used. A server whose HTTP layer closes at once, whatever its scheduler does, defeats it |
| A gauge in `/metrics` | Used where configured, and read only after a cancel or before a signal. In the same prototype, fast polling of llama-server's `/slots` kept it from noticing disconnects |
| The process's CPU time | Not tried: it says little about a GPU, and nothing about the number of slots |

The gauge also avoids a needless signal. When the agent is killed its sockets close and a sound engine goes
idle, but the shared count stays high. Without a gauge the watchdog has to assume the worst.

## Which signal

| Option | Verdict |
|---|---|
| Always `SIGKILL` | A paused agent would cost a model load and the prefix cache |
| `SIGSTOP`, and `SIGCONT` with any new lease | The old work resumes, and duplicates requests that have moved |
| `SIGSTOP`; `SIGCONT` once the work is cancelled and covered; `SIGKILL` if it persists | The first choice. But an engine that ignores cancels then computes for 2.5 s beside the attempts that moved: 3 duplicates on reachable homes in one run of `quarter/home-faults.toml` |
| `SIGKILL` at the cut if the engine has ignored a cancel | Its service manager would load the model, and vLLM would warm up, on a budget of 0 W |
| **`SIGSTOP`; then, once the work is covered, `SIGKILL` if it had ignored a cancel, and otherwise as in the first choice** | Chosen |

A resumed engine computes until it reads the cancels, so the lease must cover that work. The price is that
an engine suspended under a partial cut is idle until the cut ends.

The evidence exists before the suspension: the agent publishes the time of its oldest cancel that the engine
has not obeyed, and a dead agent's sockets are closed. The threshold is 0.1 s, half of the shortest interval
between a reclaim's last cancel and the signal. In an earlier prototype llama-server dropped a decoding
stream in 0.06 to 0.09 s, and prefills are cancelled 2 s earlier. A false verdict costs a reload, but only
of an engine that has already overrun the lease. Without the threshold, an agent that is late, or that thaws
together with its watchdog, would get a sound engine killed.

One case has no evidence: the agent hung with its calls open, so the engine was never asked to stop. A managed engine is now
killed in that case too ([K404](bugs/K404.md)). For an owner's engine:

| Option for that case | Why not |
|---|---|
| Kill it | Every hung agent would cost a reload of a sound engine, to save 2.5 s of a broken one |
| The watchdog closes the agent's sockets | `pidfd_getfd` needs the right to trace the agent. Passing each socket to the watchdog keeps it open after the agent's death |
| The watchdog kills the hung agent | It loses finished output, and nothing restarts an agent outside a service manager |
| The agent tests each new engine with a cancelled generation | It spends power and a slot, and proves nothing about a long prefill |

A wrong guess: that all 14 duplicates of that run came from the watchdog's `SIGCONT`. In two simulated
runs after the change, 27 duplicates remained, none on a reachable home and none after that signal. 15 were on
engines that ignore cancels in a frozen home that thawed with its power on, and 12 ran before the
suspension in a home whose agent was paused, killed or partitioned.

## A watchdog that hangs or dies

| Option | Verdict |
|---|---|
| The agent signals in its place | Both can be paused |
| A kernel timer kills the watchdog, and `PR_SET_PDEATHSIG` the engine | It misses an engine that is no child, and workers such as Ollama's runner. Every pause of a home would cost a reload |
| A third process that polls and signals | It can be paused too |
| **A kernel timer kills a small process, whose pipe then sends `SIGSTOP` (`F_SETSIG`) to the engine's group** | Chosen. It costs 13 MB for each engine. With agent and watchdog paused, a real llama-server stopped after 2.60 s and Ollama with its runner after 2.65 s (one run each, load 52 on 32 cores) |

## A cancelled prefill that no gauge shows

| Option | Verdict |
|---|---|
| The engine's CPU time | A starved engine looks idle, and a polling one busy. Not built |
| Never cancel before the first token | Used for Ollama, which computes the whole prompt anyway. On vLLM it would turn one step into a whole prefill |
| **Assume one busy slot for 120 s** | Chosen. It matters only when the lease covers no work on that GPU, where a needless `SIGSTOP` costs nothing |

## The last process to exit

Whichever of the agent and the watchdog exited last had to release an owner's engine, which could then work through a cut ([K194](bugs/K194.md)), or leave it suspended for good ([K300](bugs/K300.md)).

| Option | Verdict |
|---|---|
| The watchdog does not exit until the work has ended | `systemctl stop` and every update would block for 120 s, or for a whole cut |
| The watchdog forks, and the parent exits | asyncio refuses a loop in a forked process |
| **The watchdog starts a detached guard** | Chosen. It replaced the handover of signals to the agent, the 30 s wait for a gauge, and the kill after it |

## Configured watts that are too low

| Option | Verdict |
|---|---|
| Read the GPU's draw, and count its peak | It reacts only after the first overrun, and a peak never falls. Not built |
| Scale the budget by the largest ratio of real to configured watts | One place to change, but it takes slots from a GPU with `watts_per_slot` under a full budget. Not built |
| **Count the GPU's enforced power limit, if it is higher** | Chosen. It precedes the overrun, and follows `nvidia-smi -pl` in both directions. A home that follows the manual sees no change |

The watchdog runs `nvidia-smi` instead of loading NVML, so a driver that hangs cannot block it. Only a mock of that program was tested.

For AMD and Intel, the kernel's DRM client usage stats name each process's GPUs, and their hwmon files have the limit. With the unit's three capabilities, reading another user's `fdinfo` failed with `EACCES`.
`CAP_SYS_PTRACE` would let the watchdog read every process's memory, so it runs `grep` as the engine's user instead, through `setpriv` ([K2560](bugs/K2560.md)). That access was tested on a real process, and the formats only on mocks.

## An engine that leaves the home while it is suspended

It computes its old work when it is continued, and the new watchdog does not have it ([K2391](bugs/K2391.md)).

| Option | Verdict |
|---|---|
| Continue it once the budget covers it alone | The first rule. Two engines drew 536 W under 420 W |
| Wait for a budget that covers the other engines too | A home with power for one GPU would never release it. Not built |
| Kill it | The restart loads a model, above the lease too. Not built |
| **Reserve its watts, which the watchdog subtracts** | Chosen. The guard reserves only under a budget that covers the engine, so one that never fits costs the others nothing. That took three corrections: [K2445](bugs/K2445.md), [K2561](bugs/K2561.md) and [K2562](bugs/K2562.md) |

## What failed

- **The watchdog killed a healthy engine.** An agent restarted without a gauge assumed that its
  predecessor's calls lasted 2.5 s, and the watchdog took that for work that persisted beyond its own 2 s.
  The real-process test found it. The second timeout is now defined by the first.
- **An agent restarted on an empty disk could never have served.** The watchdog kept the deleted files
  mapped. It now reopens them, and treats a stopped engine without a record as one that it suspended.
- **The first stall rule restarted its timeout with each prefill**, so a busy GPU could hide a hung
  stream for good. Silence is now measured on a clock that leaves out prefills.

## The watchdog's exact rules

If an engine's work exceeds the lease, the watchdog suspends it with SIGSTOP. If the watchdog itself hangs or dies, a kernel timer does so within 2.9 s.
The watchdog also suspends an engine that has calls while the agent has hung for 10 s, because those requests move.
When power returns, an engine that had ignored a cancel is killed, so that its old work never resumes. So is a managed engine that was suspended with calls, because their requests have moved.
Any other is continued, and killed if it still has that work 2.5 s later.
That waits for a lease that covers its old work. An engine is killed after 60 s, for a restart, if the lease covers only a part.

A model load counts as one slot. So does your own engine's, if the agent requested it or the watchdog killed the engine. **Abandoned work** is a cancelled call whose end no gauge has shown. It frees its slot, but the engine is suspended
if a cut leaves no power for that work, or another GPU needs the power for a call or a restart and the engine has no live call.
Each such call adds to the live ones, up to `slots`, so with `watts_per_slot` it lowers what a partial budget admits.
With `kind = "ollama"`, which ends a stream when its connection closes, abandoned streams count as one slot, and only while no call runs.
The calls of an agent that has exited or died end when the gauge reads 0. Without a gauge, they become abandoned work after 2 s.

A managed engine dies with the watchdog. While calls run, a first SIGTERM makes the watchdog wait up to 70 s for them. An external one waits only 1 s unless the agent is stopping too.

If your own engine is suspended or may have work, an exiting watchdog starts a guard, which runs the same enforcer and relays no lease:

| The guard ends | Your own engine |
|---|---|
| 120 s after the engine's last suspension or charged call | Runs |
| When a watchdog starts that has the engine | Is that watchdog's |
| When one starts that lacks it, and it is not suspended | Runs. Before the end of a suspension, the guard reserves its watts for 120 s, and waits 3 s |
| At SIGTERM, after the agent's clean exit | Runs |
| At any other SIGTERM, or a kill | Is suspended if it may have work, until a watchdog runs |

The watchdog starts the engine once the lease covers it and the home is not paused, and logs its output until it is ready; later output could quote requests. It restarts the engine at once
after a crash, after 1 to 60 s if the start failed, and when it hangs or fails every request for 60 s, or loads for 15 minutes. The
engine's process group dies with the watchdog.
