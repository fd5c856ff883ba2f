"""A run's report: its figures, and their JSON, terminal and HTML forms.

docs/testbed.md defines the main keys. These are for diagnosis.

In each set of figures:
- `ttft_800_share`: like `clean_800_share`, but a restart or a resume may complete the stream.
- `restarted_streams` got `attempt_abandoned`; `resumed_streams` were followed by ID for any reason.
- `attempts_per_request`, and `moved`, the requests with several. `resubmitted_prefills`, which an
  agent cancelled and continued, are no new attempts.
- `duplicate_generations`: runs that overlapped an earlier run of their request. In
  `reachable_duplicate_generations`, the earlier home had no fault or gray link.
- `infeasible_share`: prompts whose prefill takes over 800 ms on the fastest GPU.
- `fetched_again`: requests whose outcome was read a second time, by ID.

At the top level:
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
- `unclean_streams` in the period of `lost_traffic_s`, by cause: `late`, `cut`, or a first reply
  that was `busy` or `unavailable`. `baseline_unclean_share` is their share outside all periods.
- `window`: the figures of the requests that arrive within `over_s` + 10 s of `at_s`.
- Homes: `stop_max_s` until the work fitted the budget; `start_count` and `last_start_s` of engine
  starts during the fault; `return_*` from the undo to a target's next engine start.
- Routers: `interrupted_streams`, of which an engine started `regenerated_streams` again;
  `resume_*`, their clients' time without a token; `adoption_*`, those without a new attempt.
- Journal: `refusal_*` of the 503 replies until 10 s after the undo; `recovery_s` to the last one.
"""
