# What the fixes after 0.9.0 cost the main job

`hearthline bench scenarios/realistic.toml --seed 9411 --homes-per-process 25` ran on 32 AMD EPYC cores, alternating 33e50d58 (0.9.0) with c24fd0cc.
That commit has the write epochs, the job runner, the charging of each call, and the first version of conserved spend limits.

| Run | Commit | Clean | First token p50 | p99 | Router CPU per request | Server CPU per request | Valid |
|---|---|---|---|---|---|---|---|
| 1 | 0.9.0 | 91.46% | 440 ms | 1,302 ms | 7.97 ms | 13.7 ms | No, and 4 late refusals |
| 2 | c24fd0cc | 99.27% | 381 ms | 771 ms | 8.39 ms | 14.3 ms | No |
| 3 | 0.9.0 | 99.80% | 325 ms | 723 ms | 8.00 ms | 13.7 ms | No |
| 4 | c24fd0cc | 99.82% | 316 ms | 721 ms | 8.18 ms | 14.1 ms | No |
| 5 | 0.9.0 | 99.86% | 300 ms | 713 ms | 7.66 ms | 13.2 ms | Yes |
| 6 | c24fd0cc | 99.81% | 312 ms | 720 ms | 7.57 ms | 13.0 ms | No |

In five runs the hypervisor withheld a core for more than 0.5 s of one second, and that contention fell from each run to the next. So the runs show no large cost, and cannot resolve a small one.
The medians are 99.80% and 99.81% clean, and 7.97 and 8.18 ms of router CPU, which is 2.6% more. The scenario has no spend limit, conversation or batch, and routers' memory was not recorded.

Each bug's file has the cost of its own fix.

## After the speed work and the second round of fixes

The same command ran with seeds 9721 to 9723, alternating 33e50d58 with cacb253d. Routers' memory was not recorded.

| | 0.9.0 | cacb253d |
|---|---|---|
| Clean | 98.38% (invalid), 99.82%, 99.90% | 99.86%, 99.83%, 99.89% |
| First token p50 | 282 to 340 ms | 252 to 261 ms |
| First token p99 | 707 to 819 ms | 691 to 704 ms |
| Router CPU per request | 6.8 to 7.8 ms | 6.2 to 7.6 ms |

## Release 0.10.0

`hearthline compare` ran `realistic.toml` with seeds 9301 to 9303, alternating the releases. At 1x it measured ea1570ef, which has the release's source, and at 1.8x the earlier 2c62d458.
At 1x, the first and third run of each release are invalid, because the hypervisor withheld a core for 0.5 to 0.7 s of one second. [docs/results.md](../docs/results.md) leaves them out, and this table does not.

| | 0.9.0 at 1x | 0.10.0 at 1x | 0.9.0 at 1.8x | 0.10.0 at 1.8x |
|---|---|---|---|---|
| Clean | 98.06, 99.82, 99.83% | 99.82, 99.82, 99.84% | 99.16, 99.36, 99.29% | 99.68, 99.68, 99.66% |
| First token p50 | 314, 297, 304 ms | 277, 262, 265 ms | 380, 368, 372 ms | 357, 350, 357 ms |
| First token p99 | 770, 710, 716 ms | 697, 703, 704 ms | 770, 754, 763 ms | 728, 733, 733 ms |
| Router CPU per request | 7.4, 8.0, 7.7 ms | 7.6, 7.4, 7.3 ms | 6.2, 6.1, 6.2 ms | 5.2, 5.3, 5.4 ms |
| Largest router's memory | 184, 183, 199 MB | 194, 188, 192 MB | 237, 234, 239 MB | 265, 243, 247 MB |

These figures include the speed work, so they do not isolate the fixes. The net costs are about 4% more memory, and batches that are about 15% slower ([K2482](bugs/K2482.md)).
A comparison of five scenarios of `scenarios/peak` also ran, but a mistake in its command lost the results.
