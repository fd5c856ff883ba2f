# The suite on 2 cores

`scripts/test` took 14:10 on 2 cores, and should take under 10 minutes. The first guess, that it mostly waits, was wrong: both cores
were busy. In a profile, etcd had 26% of the samples and Python 63%, of which about 350 starts of routers and supervisors, at 0.5 s each,
were a quarter. An idle cluster with three replicas uses half a core.

Each row is one run on two pinned cores of a busy 32-core VM, with a Python 3.11.7 built without PGO. A fixed loop took between 0.28 and
0.50 s on those cores, and tests were added meanwhile, so differences of a minute mean little.

| Arrangement | Time | Tests that failed for lack of CPU or by a race |
|---|---|---|
| 5 workers | Stopped at 10:00, far from the end | 5 |
| 4 workers, one for simulations; forked servers | 10:37 without installation; 12:46 with it | 2; 1 |
| 4 workers, and simulations at nice 19 | 10:41 | 4 |
| 3 workers, simulations with `SCHED_IDLE`, a session for each program | 11:40 | 1 |
| **The same, with that one test run alone** | **11:45** | **0** |
| The same, with Debian's Python 3.11.2, which has PGO | 10:08 | 1, a late 503 whose cause is unknown |

The bold row was chosen for 0.7.0, because a suite that fails at random is worth less than a minute. It still needs about 1,350 CPU-seconds on that
machine, so no arrangement of the same tests reaches 10 minutes there.

| Change | Gain by itself |
|---|---|
| uv instead of pip | Installation takes 5 s instead of 45 |
| Collecting the tests once instead of compiling all of `.venv` | With uv, the set-up takes 28 s instead of 88 |
| Forking routers and supervisors (`forks_servers`) | About 0.5 CPU-seconds a start. `bench`, `up` and the timed restart of a majority still start real programs |
| No garbage collection during a command's imports | `tenant --help` took 160 instead of 209 ms; for a router the difference was within the noise |
| A session for each program | Linux gives each session one CPU weight, and 25 servers had shared one with pytest. Their test failed in 2 of 3 runs before, and in neither of the next 2 |

These did not help:

- `GOMAXPROCS=1` with a higher `GOGC` saved up to a fifth of an idle etcd's CPU, but nothing visible in a whole run.
- A tmpfs saved under a tenth of it, and would hide fsync from the fault tests.
- Reading etcd's metrics less often saved nothing.
- The simulator's profile is flat, apart from its scheduler's timers.

The faster starts and the starved cores exposed two bugs. A replica that restarted before an election had ended shut out a healthy
replica of 0.6.0, and `journal status` found no leader if a follower answered 0.1 s before it.

## After the correctness fixes

The suite grew from 2,200 to 3,500 tests, many of them on etcd replicas. On two pinned cores of a busy VM, three workers took 26 minutes, and six tests or
fixtures failed while the cores were saturated. Two workers took 38 minutes, and two failed: the herd's overload, whose run `bench` itself called invalid, and the
revoked router. Each passed three times of three alone on two cores, so both are now `exclusive`, and the minimum is two workers. No limit of a test changed.
