"""A run's report: its figures, and their JSON, terminal and HTML forms.

docs/testbed.md introduces the main keys. Shares run from 0 to 1, a figure without data is null, and
streams exclude flex work. `per_tenant`, `per_metro`, `per_second`, `flex`, `during_reclaim` (until
3 s after the last notice) and `after_reclaim` each repeat the run's set of figures.

In each set of figures:
- `offered` is the sum of `completed`, `failed` and `busy`. `accepted` got an ID or a 200.
- `cut_streams`, `cut_stream_share`: streams that a stock SDK would see fail after a 200.
  `refused_share`: requests that were never accepted.
- `feasible_share` assumes that the previous turn's prompt or the shared prefix is cached.
- `long_follow_up_800_share`: `clean_800_share` of follow-ups with over 7,000 prompt tokens, under
  2,000 of them new.
- `on_time_share`: offered requests that completed and, if streaming, started within max(800 ms,
  200 ms + the prompt at 3,500 tokens/s). `goodput_per_s` and `goodput_tokens_per_s` count these.
  `accepted_on_time_share` judges accepted requests by the deadline that the router gave them.
- `ttft_p50_ms` and `ttft_p99_ms` are null if that rank got no token. `served_ttft_mean_ms` is over
  the streams that got one.
- `chunk_gap_p99_ms`: the time between two chunks. `tpot_p99_ms`: a completed stream's mean time
  per token. `busy_p99_ms`: the time to a busy reply.
- `cached_prompt_share`: accepted prompt tokens that the engine had cached. `reusable_prompt_share`
  is its value if every request found its previous prompt or its shared prefix.
- `ttft_800_share`: like `clean_800_share`, but a restart or a resume may complete the stream.
- `restarted_streams` got `attempt_abandoned`; `resumed_streams` were followed by ID for any reason.
- `attempts_per_request`, and `moved`, the requests with several. `resubmitted_prefills`, which an
  agent cancelled and continued, are no new attempts.
- `duplicate_generations`: runs that overlapped an earlier run of their request. In
  `reachable_duplicate_generations`, the earlier home had no fault or gray link.
- `infeasible_share`: prompts whose prefill takes over 800 ms on the fastest GPU.
- `fetched_again`: requests whose outcome was read a second time, by ID.

At the top level:
- `violations`: the evidence for the first 25 of each kind.
- `valid` is false if the load generator's lag exceeded 50 ms at p99, the link emulation fell
  behind, the machine or one of `resources.core_groups` was 95% busy in over 2% of its seconds, a
  home's process was runnable for 90% of 5 s, or there were `stalls`. A stall is a timer or send
  that is 0.25 s late, 0.5 s stolen from a core's second, 3.5 s of saturation, or a disk write of
  1 s.
- `joules_per_request`: the GPUs' energy above idle during the scored time, for each completed
  request. A GPU with any work draws its `active_watts`, or else `slots` x `watts_per_slot`.
- `server_cpu_parts_ms`: the parts of `server_cpu_ms_per_request`.
- `lowest_clean_800_share`: the lowest of the run, `during_reclaim` and `after_reclaim`.
- `slot_share`, `gpu_time_share`: the use of all planned slots and GPUs during the scored time.
  `wasted_gpu_time_share` is the part of that GPU time which is in no completion.
- `router_cpu_ms_per_request`: all routers' CPU during the scored time, for each offered request.
- `phases`: the `quantiles` of each field of `phases.Phases`, their means over the `typical`
  streams, the `first_90_percent` and the `slowest_percent`, and the `late_causes`. Each window has
  them too, with every metro counted.
- `ttft_distribution`: pairs of a time in ms and the headline share with that target.
- `resources`: CPU, memory and run-queue time by role, and the cores that a hypervisor withheld
  (`machine_stolen_cores`). `isolated_home_cores` is 0 unless `bench` pinned the processes.

`per_burst` has an entry for each burst that lasts over 9 s:
- `onset`, `sustained`: the figures of its first 9 s and of the rest. `within_share_on_time_share`
  covers the tenants that offer no more than a max-min fair share of the sustained goodput.
- `recovery_s`: from its end to the last busy reply of the next 10 s.

`per_event` has an entry for each event. Times count from when each fault was applied or undone.
- `lost_traffic_s` counts the streams that were not clean, beyond their share outside all events,
  from 1 s before the event until 20 s after its undo or until the next event. Events that overlap
  each report their joint cost. `sdk_errors`, `silence_max_s` (within a stream, or before its end)
  and `lowest_10_s_clean_800_share` cover the same period.
- `unclean_streams` in the period of `lost_traffic_s`, by cause: `late`, `cut`, or a first reply
  that was `busy` or `unavailable`. `baseline_unclean_share` is their share outside all periods.
- `window`: the figures of the requests that arrive within `over_s` + 10 s of `at_s`.
- Homes: `stop_max_s` until the work fitted the budget; `start_count` and `last_start_s` of engine
  starts during the fault; `return_*` from the undo to a target's next engine start.
- Routers: `interrupted_streams`, of which an engine started `regenerated_streams` again;
  `resume_*`, their clients' time without a token; `adoption_*`, those without a new attempt.
- Journal: `refusal_*` of the 503 replies until 10 s after the undo; `recovery_s` to the last one.
"""
