"""What the effects of one request share, and the queue through which they return events."""

import functools
import logging
from collections.abc import Callable
from typing import Concatenate, ParamSpec, Protocol, TypeVar

from msgspec.structs import replace

from hearthline.journal.records import Work
from hearthline.router.admission.permits import AdmissionPermit
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.state import RequestState

_logger = logging.getLogger(__name__)


class RequestContext:
    """Feeds events to one request's `RequestState`, and passes its effects to `apply_effect`."""

    __slots__ = (
        "_pending_events",
        "apply_effect",
        "dependencies",
        "has_write",
        "is_unloaded",
        "permit",
        "state",
        "tick_at",
        "work",
    )

    def __init__(
        self,
        dependencies: Dependencies,
        work: Work,
        state: RequestState,
        permit: AdmissionPermit,
        apply_effect: Callable[[events.Effect, float], None],
    ) -> None:
        self.dependencies = dependencies
        self.work = work
        self.state = state
        self.permit = permit
        self.apply_effect = apply_effect
        """Runs one effect. `Close` deletes it, so that no reference cycle outlives the request."""
        self.has_write = False
        """Whether a journal write is in progress."""
        self.is_unloaded = False
        """Whether `work` lacks the prompt's body and the stored input, which the journal has."""
        self.tick_at = 0.0
        """The time before which the request needs no tick."""
        self._pending_events: list[events.RequestEvent] = []

    def handle_event(self, event: events.RequestEvent) -> None:
        """Apply `event`. An event that an effect causes waits for the remaining effects."""
        pending, self.tick_at = self._pending_events, 0.0
        pending.append(event)
        if len(pending) > 1:
            return
        try:
            for next_event in pending:
                try:
                    self._apply_event(next_event)
                except Exception:
                    self.handle_exception()
        finally:
            pending.clear()

    def unload_prompt(self) -> None:
        """Free the bulk of a committed request that waits. Its next write reads that again."""
        work = self.work
        self.permit.record_unloaded_bytes(len(work.prompt.body) + len(work.conversation_state))
        prompt = self.permit.demand.prompt = replace(work.prompt, body=b"")
        self.work, self.is_unloaded = replace(work, prompt=prompt, conversation_state=b""), True

    def restore_prompt(self, stored: Work) -> None:
        self.permit.record_unloaded_bytes(0)
        self.work, self.is_unloaded = stored, False

    def handle_exception(self) -> None:
        """End the request with `INTERNAL_FAILURE`. Call this in an `except` block."""
        _logger.exception("request failed", extra={"request_id": self.work.info.request_id})
        self.handle_event(events.EffectFailed(self.has_write))

    def _apply_event(self, event: events.RequestEvent) -> None:
        if type(event) is events.EffectFailed:  # A later effect may have started a write.
            event = events.EffectFailed(self.has_write)
        elif type(event) in (events.Committed, events.CreationDropped):
            self.has_write = False
        now = self.dependencies.runtime.get_time()
        for effect in self.state.handle_event(event, now):
            try:
                self.apply_effect(effect, now)
            except Exception:
                self.handle_exception()


class _HasContext(Protocol):
    context: RequestContext


_T = TypeVar("_T", bound=_HasContext)
_P = ParamSpec("_P")


def contain_errors(
    method: Callable[Concatenate[_T, _P], None],
) -> Callable[Concatenate[_T, _P], None]:
    """Make an exception in `method` fail its request, and not the link or loop that called it."""

    @functools.wraps(method)
    def call_method(owner: _T, /, *args: _P.args, **kwargs: _P.kwargs) -> None:
        try:
            method(owner, *args, **kwargs)
        except Exception:
            owner.context.handle_exception()

    return call_method
