"""What the object store holds for rollouts.

releases/state            the signed plan, and the unsigned pause or stop of its newest rollout
releases/progress/METRO   the phase, and the homes that may switch. Only the driver writes it
releases/chunks/DIGEST    the artifacts
"""

from collections.abc import Callable
from typing import Literal, NamedTuple, TypeAlias, TypeVar

import msgspec

from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.release.plan import SignedPlan

STATE_PATH = "releases/state"
PROGRESS_DIRECTORY = "releases/progress"
MAX_NOTE_COUNT = 20

_MAX_CONFLICT_COUNT = 10
_T = TypeVar("_T")

Stage: TypeAlias = Literal[
    "updated", "switching", "downloading", "waiting", "unavailable", "failed", "reverting"
]


class FleetState(msgspec.Struct, frozen=True):
    plan: SignedPlan | None = None
    paused_number: int = 0
    stopped_number: int = 0
    """A rollout that has failed in some metro. Every metro reverts it."""
    stop_reason: str = ""
    resume_count: int = 0


class Counts(NamedTuple):
    attempt_count: int = 0
    missed_count: int = 0
    """Attempts that were late, or that the home lost for a cause other than its power.

    In a count of refusals, those that the home refused or answered invalidly.
    """


class Speed(NamedTuple):
    """A GPU's speed, as its router sees it in a probe."""

    first_token_s: float
    token_s: float
    """Corrected to a GPU without other streams."""
    decode_slowdown: float
    """The factor of that correction, as in `GpuState`."""


class HomeResult(msgspec.Struct, omit_defaults=True):
    """The result of a home that the newest rollout has reached."""

    state: Literal["pending", "passed", "failed", "skipped"] = "pending"
    """A skipped home has failed or vanished in a way that shows nothing about the profile."""
    baseline: dict[int, Speed] = {}
    """Each GPU's speed before the switch, by index. Empty if the home did not serve then."""
    earlier_counts: Counts = Counts()
    reason: str = ""
    earlier_refusals: Counts = Counts()


class EarlierFailure(msgspec.Struct, frozen=True):
    """A rollout that a home has failed, and that it does not get without being tested again."""

    number: int
    reason: str


class Progress(msgspec.Struct):
    driver_session: str = ""
    plan_version: int = 0
    number: int = 0
    is_reverting: bool = False
    resume_count: int = 0
    phase_index: int = 0
    is_complete: bool = False
    selected_count: int = 0
    """The most selected homes that the driver has seen, so that an outage shrinks no phase."""
    results: dict[str, HomeResult] = {}
    permits: list[str] = []
    """The homes that may be unavailable. One is stored here before it is told."""
    stage_counts: dict[Stage, int] = {}
    notes: dict[str, str] = {}
    """A note for operators about each home."""
    is_final: bool = False
    """Whether every metro has completed the rollout, so that none can stop it any more."""
    stop_reason: str = ""
    """A copy of `FleetState.stop_reason`, which outlasts damage to that record."""
    withdrawn_count: int = 0
    """The withdrawn rollouts of the plan `plan_version`."""
    unaffected_count: int = 0
    """The selected homes in which the rollout changes nothing. No phase counts them."""
    earlier_failures: dict[str, EarlierFailure] = {}


class MetroStatus(msgspec.Struct, frozen=True):
    """The reply of the admin port's `/rollouts/progress`."""

    progress: Progress
    driver_id: str | None


class PlanUpdate(msgspec.Struct, frozen=True):
    plan: SignedPlan
    replaced_metadata: bytes
    """The metadata of the plan that the command had read, or empty."""


class PauseRequest(msgspec.Struct, frozen=True):
    number: int
    is_paused: bool


def get_progress_path(metro: str) -> str:
    return f"{PROGRESS_DIRECTORY}/{metro}"


def get_chunk_path(digest: str) -> str:
    return f"releases/chunks/{digest}"


async def read_record(
    objects: ObjectStore, path: str, record_type: type[_T]
) -> tuple[_T, str | None]:
    """Return the record and its version. An absent or damaged one reads as the default."""
    if not (stored := await objects.get_object(path)):
        return record_type(), None
    try:
        return msgspec.json.decode(stored.data, type=record_type), stored.version
    except (ValueError, RecursionError):
        return record_type(), stored.version


async def is_complete_everywhere(objects: ObjectStore, number: int) -> bool:
    """Return whether each metro has completed rollout `number`, or has no home for it."""
    for info in await objects.list_objects(PROGRESS_DIRECTORY):
        progress, _ = await read_record(objects, info.path, Progress)
        if progress.number != number or (progress.selected_count and not progress.is_complete):
            return False
    return True


async def write_object(objects: ObjectStore, path: str, data: bytes, version: str | None) -> bool:
    if version is None:
        return await objects.create_object(path, data)
    return await objects.replace_object(path, data, version)


async def change_state(
    objects: ObjectStore, change: Callable[[FleetState], FleetState]
) -> FleetState:
    for _ in range(_MAX_CONFLICT_COUNT):
        state, version = await read_record(objects, STATE_PATH, FleetState)
        state = change(state)
        if await write_object(objects, STATE_PATH, msgspec.json.encode(state), version):
            return state
    raise ObjectStoreUnavailableError(f"{_MAX_CONFLICT_COUNT} other changes came first")
