"""The slots of one GPU, and whether its engine may be given work."""

from hearthline.node.config import EngineConfig
from hearthline.node.interfaces import ChargedCalls
from hearthline.node.prediction import Predictor

_MAX_FAILED_REQUESTS = 3
_SUSPENSION_S = 2.0
_UNHEALTHY_STALL_TIMEOUT_S = 2.0
_PREFILL_STALL_FACTOR = 4.0


class Gpu:
    def __init__(self, index: int, config: EngineConfig, calls: ChargedCalls) -> None:
        self.index = index
        self.config = config
        self.predictor = Predictor(config)
        self.is_healthy = False
        self.calls = calls
        self.started_count = 0
        self._failed_request_ids: set[str] = set()
        self._suspended_until = 0.0

    @property
    def used_slots(self) -> int:
        return self.calls.charged_count

    def is_available(self, now: float) -> bool:
        is_suspended = now < self._suspended_until or self.calls.has_overdue_call(now)
        return self.is_healthy and not is_suspended

    def record_success(self) -> None:
        self._failed_request_ids.clear()

    def record_failure(self, request_id: str, now: float) -> None:
        """Suspend an engine that passes its health check but fails request after request.

        Only distinct requests count, so the attempts of one bad request suspend nothing.
        """
        self._failed_request_ids.add(request_id)
        if len(self._failed_request_ids) >= _MAX_FAILED_REQUESTS:
            self._failed_request_ids.clear()
            self._suspended_until = now + _SUSPENSION_S

    def get_decode_time(self, now: float) -> float:
        """Return a clock that leaves out finished prefills, which pause every other call."""
        return now - self.predictor.prefill_total_s

    def is_stalled(self, last_output_decode_time: float, now: float) -> bool:
        """Return whether a call's silence is longer than the GPU's prefills explain."""
        timeout_s = self.config.stall_timeout_s if self.is_healthy else _UNHEALTHY_STALL_TIMEOUT_S
        timeout_s += _PREFILL_STALL_FACTOR * self.predictor.predict_uncached_prefill_s()
        return self.get_decode_time(now) - last_output_decode_time > timeout_s
