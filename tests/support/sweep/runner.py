"""Runs an operation once for each of its calls, with a fault at that call.

docs/contributing.md describes how to add an operation.
"""

import asyncio
import contextlib
import functools
import os
import re
import traceback

from hearthline.testbed.simulator.scheduler import SimulationError
from tests.support.sweep.faults import CallId, Fault, Injector
from tests.support.sweep.fleet import Fleet

MIN_LATE_DELAY_S = float(os.environ.get("SWEEP_LATE_DELAY_S", 0))
"""4000 makes each late write outlast every timer, and takes minutes for each."""
_TIMEOUT_S = 1500.0


class Operation:
    """Some calls of a client, and a model of their result. Each run has a new instance.

    The methods run in the order below, and report a violation with an `AssertionError`.
    """

    call_pattern: str
    """A regular expression that selects the calls to fail, by `CallId.label`."""
    scenario_fields: tuple[tuple[str, object], ...] = ()
    """Arguments of `Fleet`."""
    settle_s = 5.0
    """The time between the end of both `run` and the fault, and `check_result`."""
    late_delay_s = 0.0
    """The time between `delete_data` and a late write. It must exceed each guard's timeout."""
    has_concurrent_call = False
    stride_factor = 1
    """It multiplies a stride above 1, for an operation whose calls others mostly have too."""
    max_calls_per_label = 4
    """Later calls with one label are polls, or further rounds of a loop."""
    last_write: CallId | None = None
    """For a call without a key, the one that makes its change final. See `may_repeat`."""
    calls_before_reply: tuple[CallId, ...] = ()
    """The calls between `last_write` and the reply."""
    destroyed_path = ""
    """The object that the fault has damaged or removed."""
    may_repeat = False
    """Whether the router dies between `last_write` and the reply, so that a retry is a new call."""

    def __init__(self, fault: Fault | None):
        self.fault = fault
        self.patches = contextlib.ExitStack()
        """It is closed after the run."""
        self.fleet = Fleet(self.start_services, **dict(self.scenario_fields))

    def start_services(self, router):
        """Return the loops that a router process runs besides `Router`'s and the public port's."""
        return ()

    async def prepare(self):
        """Create the initial data, without a fault."""

    async def run(self):
        """Make the calls with `Fleet.call_like_sdk`. The fault is here, or within `settle_s`."""
        raise NotImplementedError

    async def run_concurrently(self):
        """If `has_concurrent_call`: make the delete or the repeat of `Fault.CONCURRENT_CALL`."""
        raise NotImplementedError

    async def check_result(self):
        """Compare what the fleet answers with the model."""
        raise NotImplementedError

    async def delete_data(self):
        """Delete what the run has created, and check that it is gone."""

    async def check_late_write(self):
        """Check that the write of `Fault.LATE_WRITE`, which has just applied, changes nothing."""
        await asyncio.sleep(self.settle_s)
        await self.check_result()


def run_operation(operation_type, fault=None, target=None) -> Injector:
    operation = operation_type(fault)
    is_final = target in operation.calls_before_reply
    operation.may_repeat = (fault is Fault.EXIT_BEFORE and is_final) or (
        fault is Fault.EXIT_AFTER and (is_final or target == operation.last_write)
    )
    fleet = operation.fleet
    injector = Injector(fleet, operation.run_concurrently, fault, target)

    async def run_steps():
        await operation.prepare()
        with injector.intercept_calls():
            fleet.retries_calls = not fault or fault.has_retries
            await operation.run()
            await asyncio.sleep(operation.settle_s)
            if injector.outage_ends_at:
                remaining_s = injector.outage_ends_at - fleet.cluster.scheduler.now
                await asyncio.sleep(max(0.0, remaining_s + operation.settle_s))
            if injector.concurrent_task:
                await injector.concurrent_task
        fleet.retries_calls, operation.destroyed_path = True, injector.destroyed_path
        await operation.check_result()
        await operation.delete_data()
        for apply_write in injector.late_writes:
            await asyncio.sleep(max(operation.late_delay_s, MIN_LATE_DELAY_S))
            apply_write()
            await asyncio.sleep(1)  # A call to a router takes time.
            await operation.check_late_write()

    with operation.patches:
        fleet.run(lambda: asyncio.wait_for(run_steps(), _TIMEOUT_S + 4 * MIN_LATE_DELAY_S))
    return injector


@functools.cache
def list_calls(operation_type) -> list[CallId]:
    """Return the calls of a run without a fault that `call_pattern` selects."""
    return [
        each
        for each in run_operation(operation_type).call_ids
        if each.index < operation_type.max_calls_per_label
        and re.search(operation_type.call_pattern, each.label)
    ]


def sweep_operation(operation_type, fault: Fault, stride: int = 1) -> list[str]:
    """Return the violations of the runs with `fault`, at each `stride`-th of the calls."""
    targets = [each for each in list_calls(operation_type) if fault.applies_to(each.label)]
    stride *= operation_type.stride_factor if stride > 1 else 1
    violations = []
    for target in targets[fault.value % min(stride, len(targets) or 1) :: stride]:
        try:
            run_operation(operation_type, fault, target)
        except (AssertionError, SimulationError, TimeoutError) as error:
            frame = traceback.extract_tb(error.__traceback__)[-1]
            violations.append(f"{target}: {frame.name}, line {frame.lineno}: {error}")
    return violations


def list_faults(operation_type) -> list[Fault]:
    has_concurrent_call = operation_type.has_concurrent_call
    return [each for each in Fault if has_concurrent_call or "CONCURRENT" not in each.name]
