"""What clients, panels, engines and the harness observed in a run.

No record comes from a router or an agent. Every `_at` is a wall time in seconds, so the
records of several processes or machines merge by concatenation.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec

from hearthline.config import ConfigError
from hearthline.testbed.grouping import sum_by_key
from hearthline.testbed.scenario import RestartDisk

TargetRole: TypeAlias = Literal["node", "agent", "router", "journal", "standby", "object_store"]
ProcessAction: TypeAlias = Literal["kill", "restart", "pause", "resume", "drain"]
PanelAction: TypeAlias = Literal["set_budget", "silence_panel", "restore_panel"]
LinkAction: TypeAlias = Literal["partition", "degrade_link", "heal_link"]
DiskAction: TypeAlias = Literal["slow_disk", "restore_disk_speed"]
CallKind: TypeAlias = Literal["submit", "resume", "fetch", "check"]
StallSource: TypeAlias = Literal["timer", "steal", "saturation", "disk", "load_generator"]
CallResult: TypeAlias = Literal["completed", "error", "broken", "unreachable"]


class Record(msgspec.Struct, omit_defaults=True, gc=False):
    """Base class of the records, which hold no reference cycles."""


class TextSpan(Record, array_like=True):
    """The consecutive tokens `<run>.<first_index> ` onward. An empty `run` is malformed text."""

    run: str
    first_index: int
    token_count: int


class EventSpan(Record, array_like=True):
    """Chunks of one attempt with consecutive sequence numbers."""

    attempt: int
    first_sequence: int
    event_count: int


class Call(Record):
    """One HTTP request and its response."""

    kind: CallKind
    router_id: str
    started_at: float
    ended_at: float = 0.0
    result: CallResult = "broken"
    """`broken` is a cut or silent response. With `unreachable`, nothing was sent."""
    http_status: int = 0
    """0 if no response header arrived."""
    error_code: str | None = None
    is_retry_forbidden: bool = False
    """The response had `x-should-retry: false`."""
    next_attempt: int | None = None
    requested_attempt: int | None = None
    requested_sequence: int = 0
    foreign_id: str | None = None
    """An ID in the response that differs from the request's ID."""
    first_token_at: float | None = None
    last_token_at: float | None = None
    text: list[TextSpan] = []
    events: list[EventSpan] = []
    retry_after_ms: int | None = None
    chunk_gaps_ms: list[int] = []
    """The time between each two successive reads that had text."""


class RequestRecord(Record):
    """Everything that one client sent and received for one trace row."""

    label: str
    """Unique in the run. It is the body's `fake_label`, which the engine logs. The Nth
    resubmission of a request without an idempotency key has `LABEL/N` there."""
    metro: str
    tenant: str
    prompt_tokens: int
    output_tokens: int
    is_streaming: bool
    scheduled_at: float
    sent_at: float
    request_id: str | None = None
    acknowledged_at: float | None = None
    deadline_ms: int | None = None
    calls: list[Call] = []
    """The calls in order. A `check` is a fetch after the client had an outcome, or had given up."""
    previous_prompt_tokens: int = 0
    """The size of the conversation's previous prompt, which is a prefix of this one."""
    prefix_tokens: int = 0
    """The size of the system message that the request shares with others."""
    has_idempotency_key: bool = False
    is_flex: bool = False
    requested_deadline_ms: int | None = None
    owner: str | None = None
    """The metro that the forwarding table ranks first. Only a run on several machines sets it."""
    is_stock_sdk: bool = False

    @property
    def is_interactive_stream(self) -> bool:
        return self.is_streaming and not self.is_flex


class EngineRun(Record):
    """One generation, as its engine logged it."""

    node_id: str
    gpu_index: int
    run: str
    label: str
    started_at: float
    """When the engine received the request."""
    intervals: list[tuple[float, float]]
    """When the run held a slot of an engine that was neither suspended nor dead."""
    was_queued: bool = False
    """Every slot was taken at `started_at`."""
    token_count: int = 0
    cached_tokens: int = 0
    is_cancelled: bool = False
    prefilled_tokens: int = 0
    """`cached_tokens` plus the prompt tokens that the run computed."""
    prefill_s: float = 0.0
    decode_s: float = 0.0
    """The run's part of the GPU's decode steps."""
    was_cancel_ignored: bool = False
    """Only a simulated engine records it."""
    first_token_at: float | None = None

    @property
    def request_label(self) -> str:
        """`label` without the number of a resubmission."""
        return self.label.partition("/")[0]


class BudgetChange(Record):
    """A panel's notice of a new budget."""

    node_id: str
    changed_at: float
    budget_watts: float


class FaultRecord(Record):
    """An operation of the harness, which took effect between `started_at` and `finished_at`."""

    action: ProcessAction | LinkAction | PanelAction | DiskAction
    role: TargetRole
    target_id: str
    started_at: float
    finished_at: float
    disk: RestartDisk = "intact"


class Stall(Record):
    """A delay of the harness's own processes, which the machine caused."""

    source: StallSource
    started_at: float
    duration_s: float
    machine: str = ""


class History(msgspec.Struct):
    started_at: float
    """The scenario's second 0."""
    requests: list[RequestRecord] = []
    engine_runs: list[EngineRun] = []
    budget_changes: list[BudgetChange] = []
    faults: list[FaultRecord] = []
    router_cpu_s: float | None = None
    """CPU time of all router processes from the end of the warm-up to the end of the load."""
    stalls: list[Stall] = []
    is_simulated: bool = False
    """Whether the run was simulated.

    Its times are then exact, because no process waits for a core.
    """
    server_cpu_s: dict[str, float] = {}
    """Like `router_cpu_s`, for each kind of server process."""


def format_submission_label(record: RequestRecord, call_index: int) -> str:
    """Return the `fake_label` of the submission at `call_index` of `record.calls`."""
    earlier_count = sum(call.result != "unreachable" for call in record.calls[:call_index])
    return (
        f"{record.label}/{earlier_count}"
        if earlier_count and not record.has_idempotency_key
        else record.label
    )


def write_history(path: Path, history: History) -> None:
    path.write_bytes(msgspec.msgpack.encode(history))


def read_history(path: Path) -> History:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=History)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"{path}: {error}") from error


def merge_histories(histories: Iterable[History]) -> History:
    """Join the parts of one run. All parts must have the same `started_at`."""
    parts = list(histories)
    start_times = sorted({part.started_at for part in parts})
    if len(start_times) != 1:
        raise ConfigError(f"the histories have the start times {start_times}, expected one")
    cpu_times_s = [part.router_cpu_s for part in parts if part.router_cpu_s is not None]
    return History(
        started_at=start_times[0],
        requests=[request for part in parts for request in part.requests],
        engine_runs=[run for part in parts for run in part.engine_runs],
        budget_changes=[change for part in parts for change in part.budget_changes],
        faults=[fault for part in parts for fault in part.faults],
        router_cpu_s=sum(cpu_times_s) if cpu_times_s else None,
        stalls=[stall for part in parts for stall in part.stalls],
        server_cpu_s=sum_by_key(part.server_cpu_s for part in parts),
    )
