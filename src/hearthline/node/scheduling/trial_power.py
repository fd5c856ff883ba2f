"""The order in which GPUs get a home's power during the trial of a rollout."""

import math
from collections.abc import Sequence

from hearthline.node.power import compute_spare_watts
from hearthline.node.scheduling.gpu import Gpu

YIELD_TIMEOUT_S = 60.0
"""Bounds the loss of capacity if no request comes for the untested GPU, once it has the power."""


class TrialPower:
    """Under steady load, a working GPU would keep the power, and another would stay untested."""

    def __init__(self, gpus: Sequence[Gpu], expected_indexes: Sequence[int]) -> None:
        """`expected_indexes` are the GPUs that must complete a request."""
        self._gpus = gpus
        self._expected_gpus = [gpu for gpu in gpus if gpu.index in expected_indexes]
        self._ends_at = math.inf

    def should_yield(self, gpu: Gpu, budget_watts: float, now: float) -> bool:
        """Return whether `gpu` takes no new work, so that an untested GPU gets its power."""

        def is_covered(*working_gpus: Gpu) -> bool:
            engines = [each.config for each in self._gpus]
            counts = [int(each in working_gpus) for each in self._gpus]
            return compute_spare_watts(engines, counts, budget_watts) >= 0

        if not gpu.completed_count or now >= self._ends_at:
            return False
        tested_gpus = [each for each in self._gpus if each.completed_count]
        is_needed = any(
            not each.completed_count  # An unavailable engine may need the power for its load.
            for each in self._expected_gpus
            if is_covered(each) and not is_covered(each, *tested_gpus)
        )
        if is_needed and not any(each.jobs for each in tested_gpus):
            self._ends_at = min(self._ends_at, now + YIELD_TIMEOUT_S)
        return is_needed
