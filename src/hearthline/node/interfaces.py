"""What the agent needs from a panel and an engine. HTTP clients and the simulator implement it."""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol, TypeAlias

from hearthline.node.config import EngineConfig
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.link import Link
from hearthline.protocol.messages import StopReason
from hearthline.protocol.peer_messages import Call, Reply

JsonObject: TypeAlias = dict[str, Any]
HealthHandler: TypeAlias = Callable[[bool], None]


class Announcement(NamedTuple):
    """The panel will set the budget to `budget_watts` in `delay_s`."""

    budget_watts: float
    delay_s: float


class ConfirmationHandler(Protocol):
    def __call__(
        self, budget_watts: float, asked_at: float, announcement: Announcement | None = None, /
    ) -> None: ...


class Panel(Protocol):
    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        """Call `handle_confirmation` for each answer, until cancelled.

        `asked_at` is the `Runtime.get_time` at which the panel was asked.
        """


class EngineListener(Protocol):
    """Receives one call's output, then a finish or a failure, then the close."""

    def mark_provisional(self) -> None:
        """Note that the complete answer may yet violate its schema.

        This precedes the call's output.
        """

    def handle_text(self, text: str, token_count: int) -> None:
        """Take `token_count` tokens of plain content."""

    def handle_chunk(self, chunk: JsonObject) -> None:
        """Take any other output: a chunk without `ENVELOPE_KEYS`, role or finish reason."""

    def handle_progress(self) -> None:
        """Note that the engine works on the call although it sends no output."""

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        """Take the chunk that has the finish reason, and the engine's `usage` if it sent one."""

    def handle_failure(self, reason: StopReason, message: str) -> None:
        """Note that the call cannot finish. The listener must cancel it."""

    def handle_close(self) -> None:
        """Note that the engine has stopped working on the call.

        Called exactly once, after a cancel too.

        Without an earlier finish, failure or cancel, it means that the engine failed.
        """


class EngineCall(Protocol):
    def cancel(self) -> None:
        """Ask the engine to stop. Idempotent, and never calls the listener before it returns."""

    def pause_output(self) -> None:
        """Allow output to be withheld until `resume_output`, which saves a wake-up per token."""

    def resume_output(self) -> None:
        """Pass any withheld output to the listener before returning."""


class ChargedCalls(Protocol):
    """What the decision modules, which import no I/O, use of a `calls.CallTable`."""

    charged_count: int
    stop_time_s: float
    can_cancel_prefill: Callable[[], bool]
    is_ollama: Callable[[], bool]
    has_slot_caches: Callable[[], bool]
    """Whether a prefix is cached only in its own slot, which no concurrent request can use."""
    get_kv_cache_tokens: Callable[[], int]

    def start_call(self, body: bytes, listener: EngineListener) -> EngineCall: ...

    def has_overdue_call(self, now: float) -> bool: ...

    def count_hidden_slots(self, now: float, *, includes_abandoned: bool) -> int: ...

    def count_abandoned_slots(self, engine: EngineConfig, now: float) -> int: ...

    def can_free_power(self, engine: EngineConfig) -> bool: ...

    def get_cancel_age_s(self, now: float) -> float: ...

    def request_power(self, slot_count: int, now: float) -> None: ...

    def record_repeated_failure(self, now: float) -> None: ...


class Gauge(Protocol):
    async def fetch_count(self, timeout_s: float) -> int:
        """Return the engine's own count of running requests, or raise `OSError` or `ValueError`."""


class Engine(Protocol):
    def start_call(self, body: bytes, listener: EngineListener) -> EngineCall:
        """Start one generation for `Grant.body`. Never calls `listener` before it returns."""

    def get_capabilities(self) -> frozenset[Capability] | None:
        """Return what the engine serves exactly, or None until it has first been identified.

        The agent reads this after each report of `watch_health`.
        """

    def defer_until_checked(self, callback: Callable[[], None]) -> bool:
        """Call `callback` once an immediate health check has ended, or return False instead."""

    async def watch_health(self, handle_health: HealthHandler) -> None:
        """Report whether the engine can take work, until cancelled. It starts as unhealthy."""


class CallHandler(Protocol):
    """The agent's end of `protocol.home_calls`."""

    def add_link(self, link: Link) -> None:
        """Note a link whose router accepts calls."""

    def remove_link(self, link: Link) -> None: ...

    def handle_message(self, link: Link, message: Call | Reply) -> None: ...
