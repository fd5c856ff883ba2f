"""How long a store waits for an answer. It follows the heartbeats, so a slow journal progresses."""

import contextlib
from collections.abc import Callable, Iterator

from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S
from hearthline.store.interface import StoreUnavailableError

MAX_TRANSACTION_TIMEOUT_S = 16.0

_LATENCY_MARGIN = 3


class AnswerTimeout:
    """Computes the timeout of a store's calls.

    Only a heartbeat waits longer after a timeout, so other calls fail quickly in an outage.
    """

    def __init__(self) -> None:
        self._timeout_s = self._heartbeat_timeout_s = TRANSACTION_TIMEOUT_S

    def get_timeout_s(self, *, is_urgent: bool = False) -> float:
        return self._heartbeat_timeout_s if is_urgent else self._timeout_s

    @contextlib.contextmanager
    def measure_heartbeat(self, get_time: Callable[[], float]) -> Iterator[None]:
        started_at = get_time()
        try:
            yield
        except StoreUnavailableError:
            self._timeout_s = TRANSACTION_TIMEOUT_S
            if get_time() - started_at >= self._heartbeat_timeout_s / 2:
                self._heartbeat_timeout_s = MAX_TRANSACTION_TIMEOUT_S
            raise
        needed_s = _LATENCY_MARGIN * (get_time() - started_at)
        timeout_s = max(TRANSACTION_TIMEOUT_S, needed_s, self._timeout_s / 2)
        self._timeout_s = self._heartbeat_timeout_s = min(timeout_s, MAX_TRANSACTION_TIMEOUT_S)

    def reset(self) -> None:
        """Shorten the waits in progress too, so that the store closes quickly."""
        self._timeout_s = self._heartbeat_timeout_s = TRANSACTION_TIMEOUT_S
