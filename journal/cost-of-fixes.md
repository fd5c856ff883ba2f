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
