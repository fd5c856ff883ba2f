# The duration and reliability of the test suite

## On 2 cores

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

## On 32 cores

With 6,357 tests, a fresh clone took 9:17. The tests on real processes needed about 4,000 worker-seconds, or 250 s on 16 workers, but took 512 s. There were three causes:

- Workers took whole files, of up to 259 s, and `migrations` and `rollouts` started last.
- Each of the three `exclusive` tests took a lock, so all workers waited for the slowest running test, and then for that one.
- The simulations' longest group, of 170 s, started late.

Workers now take single tests, except those that share a module fixture. The exclusive tests run first, in a pytest run of their own, side by side where each gets 8 cores.
No test's limits, timing, workload or seed changed for this. The changes were measured together, so the gains by themselves come from replaying the recorded durations through a model of xdist's scheduler:

| Arrangement | Tests on real processes | Whole script |
|---|---|---|
| Whole files, 16 workers, a lock for exclusive tests | 512 s | 9:17 |
| Single tests, 16 workers, no lock (model) | 261 s, and 38 s for the exclusive ones | |
| The same, 20 workers (model) | 215 s, and 38 s | |
| The same, 24 workers (model) | 185 s, and 38 s | |
| **20 workers, measured beside about 11 cores of other work** | **235 s, and 38 s** | **6:19** |

In that run the simulations ended 64 s after the other tests, so their module fixtures now start first. 24 workers were not tried: the machine was already 70% busy, and a starved test fails.
Starting the longest tests first was rejected for the same reason, since most of them run etcd replicas. Installation, lint and types take 35 to 45 s, and were left alone.

On 32 idle cores a clean clone took 5:17. An earlier run took 6:09, with two failures: a race at a router's exit, and a test that counted an earlier test's pay and waited 60 s. Both are fixed.
On two pinned cores the same arrangement passed in 51 minutes: 39 for the tests on real processes, while the simulations used the idle time and then one core.
A second worker for simulations would shorten that, but under a container's CPU quota their low priority protects nothing.

`scripts/test --quick` runs the paths in `tests/quick_tier.txt`. A list stays quick when someone adds a slow file elsewhere, and it needs no marks on tests. It took 108 s and 270 CPU-seconds on four cores that other work shared.

## Other random draws

A simulation is deterministic, but any new draw in the production code shifts all later ones. So a test that fails for some seeds fails after an unrelated change. Running the tests with other seeds,
or with a suffix on each purpose in `Scheduler.create_rng`, found two bugs that the default draws had hidden, [K1040](bugs/K1040.md) and [K1041](bugs/K1041.md), and three tests that were wrong:

| Test | Its wrong assumption | Failing seeds |
|---|---|---|
| A gray home gets no work | No search asks it, although a second round does so by design | 4 of 60 |
| A request fails after its total time | Journal time equals wall time, although it loses about 1% | 2 of 20 |
| K14's expected failure | The fastest home gets one of eight requests | 7 of 20 |

[K1042](bugs/K1042.md) lists the tests that remain sensitive.

After the fixes to 0.9.0, eight other suffixes ran nine of those tests. Seven passed with all eight. The deadline test of flex reservations failed with one, and the three seeds that expose a write by an ended session missed it with four.
A search of further seeds found nothing in 11 minutes once adoptions were quicker, so that test now delays them. Of twelve seeds of the overload, two served under 99% of the requests within a share, one kept only 91.7% of the peak goodput, and one had busy replies of 583 ms at p99.

On real processes, the test of a quarantine's release failed once, because placement preferred the two other idle homes for 60 s. Eight more runs took 15 to 56 s. It now cuts their power, and 24 runs took 8 to 11 s.

On real processes, a comparison of two replicas failed in 2 of 22 runs. The first guess was that a refused snapshot always makes the voters restart etcd, and the test was made to wait for that.
In fact the helper `wait_for_voters` checked one replica after another, and returned while the first was restarting. It now needs all to vote at once, and the test has its original assertion.

## Checks that had become weaker

An independent model-run review of release 0.9.0 listed 25 checks that had changed since 0.8.0. These were restored:

| Check | It allowed | Now |
|---|---|---|
| Black-box erasure | Any early erasure of `store: false` text after a recovery | Only after its delivery |
| Black-box 503s | `archive_unavailable` for 15 s after a fault of the call's router | Only with a fault of the store, or a recovery |
| Black-box keys | With forwarding, a long unseen generation after a fault of any router | Only after one in the metro of that generation |
| Black-box pay | Lost pay from 60 s before to 15 s after a server's fault | Every completed or counted token is paid |
| Black-box deletes | Surviving text of a keyed turn without a reply | None |
| The share rule | A refusal within a factor of 5, which was fitted to the code | The test states the headroom's rule, and requires equality |
| Keys through changes of weights | Leaks and wrong usage records | Every test of that fleet checks both. Receipts for a dead metro were the only remainder, so the dead routers restart first |
| Prewarming | A request that misses the prewarmed home | A simulation with 40 homes |
| A completion's bill | A record that is only predicted | It is also written within 5 s |
| A listener's exit | Eight iterations of the loop | It waits until its connections have closed |

That review judged most others justified. These remain weaker:

- The overload's share is 99% over three seeds and 97% for each. Two of twelve seeds had 98.7 and 98.1%, so 99% for each would fail after unrelated changes.
- A keyed 503 is excused for 15 s after a recovery, although 5.9 s were measured. A batch line that ends within 3 s of a journal's loss may be unbilled ([K6](bugs/K6.md)).
- No black-box scenario waits for the `never_fetched` record of a turn whose calls all broke.
- `scripts/core-benchmark` has no threshold, because its result depends on the CPU. CI runs no real engine ([K75](bugs/K75.md)).
- With a lagging loop, a router keeps admitting only 12 requests/s, against 50 in 0.8.0.
