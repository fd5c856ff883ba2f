"""P3, over the logs of the engines and the panel."""

import bisect
import itertools
import math

from _promises.deployment import IDLE_WATTS, WATTS_PER_SLOT

LEASE_S, THAW_S = 3, 0.5
STOP_S = 1.8
"""A graceful stop applies within 1 s, and a request that it has accepted may start 0.8 s later."""


def check_leases(verdicts, evidence):
    for generation in itertools.chain(*evidence.generations.values()):
        verdicts.check_rule(
            "P3 slots", not generation.was_queued, generation.home, generation.start
        )
    for home, samples in evidence.activity.items():
        times, budgets = zip(*evidence.budgets[home], strict=True)
        for time_s, active_count in samples:
            if any(
                fault.kind == "pause"
                for fault in evidence.list_faults(f"{home}-engine", time_s - THAW_S, time_s)
            ):
                continue
            first_index = max(0, bisect.bisect(times, time_s - LEASE_S) - 1)
            lease_watts = max(budgets[first_index : bisect.bisect(times, time_s)])
            is_covered = (
                not active_count or IDLE_WATTS + active_count * WATTS_PER_SLOT <= lease_watts
            )
            verdicts.check_rule(
                "P3 lease", is_covered, home, f"{time_s=:.2f} {active_count=} {lease_watts=}"
            )


def check_graceful_stops(verdicts, evidence):
    for fault in evidence.list_faults("-home-", 0, math.inf, ["stop"]):
        starts = [
            generation.start
            for generation in itertools.chain(*evidence.generations.values())
            if generation.home in fault.targets
            and fault.start + STOP_S < generation.start < fault.end
        ]
        verdicts.check_rule("stopped home gets no work", not starts, fault.targets, starts)
