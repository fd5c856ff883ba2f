"""The shared memory of one engine. The stop timer imports this, so it has no dependencies."""

import ctypes
import enum
from pathlib import Path

WAITING_FOR_POWER = "the engine waits for a power lease that covers its start, outside a pause"
"""An error that ends with this is no failure."""
EXITED_DIGEST = -1
"""The `config_digest` after the watchdog's exit. Only a guard then advances `checked_at`."""

_ERROR_BYTES = 600


class Phase(enum.IntEnum):
    """What the watchdog has done to an engine."""

    RUNNING = 0
    SUSPENDED = 1
    DRAINING = 2
    """Resumed, and expected to drop the work that it had."""


class AgentPhase(enum.IntEnum):
    """An agent that is killed stays in its phase."""

    RUNNING = 0
    STOPPING = 1
    EXITED = 2


class EngineRecord(ctypes.Structure):
    """One engine's state, in memory that the agent and the watchdog share.

    The record outlives every process, but not a reboot. Each field has one writer at a time.

    Times are on the lease clock.
    """

    path: Path
    """The mapped file. This attribute is not shared."""
    boot_id: bytes
    charged_count: int
    """Agent: calls that the engine may be working on. Raised before a call is sent."""
    uncancelled_count: int
    """Agent: the part of `charged_count` that the engine has not been asked to stop."""
    cancelled_at: float
    """Agent: when it cancelled the oldest call that the engine has not dropped, or 0."""
    hidden_work_until: float
    """Agent: until when a prefill may run that no gauge counts. Infinite while its call is open."""
    ready_at: float
    """Agent: when the health check last began to pass."""
    unhealthy_since: float
    """Agent: when the health check began to fail, or 0."""
    health_error: bytes
    """Agent: why it fails."""
    slots: int
    """Agent: what it last read from the engine, or 0. It is kept across a reboot."""
    context_tokens: int
    """Agent: like `slots`."""
    checked_at: float
    """Watchdog: the start of its latest check."""
    config_digest: int
    """Watchdog: the result of `compute_config_digest` for its configuration."""
    process_id: int
    """Watchdog: the process to which `phase` refers."""
    process_start_ticks: int
    process_error: bytes
    """Watchdog: why it cannot stop the engine, or empty."""
    phase: int
    """Watchdog: a `Phase`."""
    suspended_count: int
    """Watchdog: the calls that the engine had when it was suspended."""
    has_ignored_cancel: int
    """Watchdog: whether the engine still worked on a cancelled call when it was suspended."""
    lease_watts: float
    """Watchdog: the panel's latest answer, for the next watchdog process."""
    lease_asked_at: float
    stop_at: float
    """Watchdog: when the stop timer suspends the engine."""
    timer_process_id: int
    """Watchdog: the stop timer. Any other timer exits without a signal."""
    armed_process_id: int
    """Stop timer: its own ID, once it is armed."""
    agent_checked_at: float
    """Agent: when it last read `phase`, or 0 before its first read."""
    unverified_at: float
    """Agent: when it last gave up a call without evidence that the engine has stopped it."""
    unverified_count: int
    """Agent: the number of such calls since `verified_at`."""
    verified_at: float
    """Watchdog: when the engine's process was new, or its gauge showed no work."""
    is_load_requested: int
    """Agent: whether it has asked the engine to load its model, and has not seen the load end."""
    is_loading: int
    """Watchdog: whether `loaded_at` precedes the start of a managed engine."""
    is_resuming: int
    """Watchdog: whether the engine may be continuing a hidden prefill after a suspension."""
    requested_count: int
    """Agent: the slots for which it needs the power of another engine's abandoned work."""
    requested_until: float
    failing_since: float
    """Agent: since when request after request has failed without any output, or 0."""
    has_agent_exited: int
    """Agent: whether it has exited cleanly. A watchdog of 0.9.0 then releases the engine."""
    loaded_at: float
    """Agent: when an inspection last showed that the engine loads no model by itself."""
    agent_phase: int
    """Agent: an `AgentPhase`."""
    is_ollama: int
    """Agent: whether its last inspection found Ollama, which a configuration need not name."""
    killed_at: float
    """Watchdog: when it last killed the engine, which makes the next process load the model."""
    kv_cache_bits: int
    """Agent: the setting of the model's catalogue entry, or 0. It is kept across a reboot."""
    started_cache_bits: int
    """Watchdog: `kv_cache_bits` when it started the engine."""
    limit_watts: float
    """Watchdog: the sum of the power limits of the engine's GPUs, or 0 if they report none."""
    reserved_watts: float
    """Guard: the part of the budget that a watchdog without this engine must leave to it."""
    reserved_until: float
    has_process: int
    """Watchdog: whether it controls a live process, as it can despite `process_error`."""

    _fields_ = (
        ("boot_id", ctypes.c_char * 40),
        ("charged_count", ctypes.c_int64),
        ("uncancelled_count", ctypes.c_int64),
        ("cancelled_at", ctypes.c_double),
        ("hidden_work_until", ctypes.c_double),
        ("ready_at", ctypes.c_double),
        ("unhealthy_since", ctypes.c_double),
        ("health_error", ctypes.c_char * _ERROR_BYTES),
        ("slots", ctypes.c_int64),
        ("context_tokens", ctypes.c_int64),
        ("checked_at", ctypes.c_double),
        ("config_digest", ctypes.c_int64),
        ("process_id", ctypes.c_int64),
        ("process_start_ticks", ctypes.c_int64),
        ("process_error", ctypes.c_char * _ERROR_BYTES),
        ("phase", ctypes.c_int64),
        ("suspended_count", ctypes.c_int64),
        ("has_ignored_cancel", ctypes.c_int64),
        ("lease_watts", ctypes.c_double),
        ("lease_asked_at", ctypes.c_double),
        ("stop_at", ctypes.c_double),
        ("timer_process_id", ctypes.c_int64),
        ("armed_process_id", ctypes.c_int64),
        ("agent_checked_at", ctypes.c_double),
        ("unverified_at", ctypes.c_double),
        ("unverified_count", ctypes.c_int64),
        ("verified_at", ctypes.c_double),
        ("is_load_requested", ctypes.c_int64),
        ("is_loading", ctypes.c_int64),
        ("is_resuming", ctypes.c_int64),
        ("requested_count", ctypes.c_int64),
        ("requested_until", ctypes.c_double),
        ("failing_since", ctypes.c_double),
        ("has_agent_exited", ctypes.c_int64),
        ("loaded_at", ctypes.c_double),
        ("agent_phase", ctypes.c_int64),
        ("is_ollama", ctypes.c_int64),
        ("killed_at", ctypes.c_double),
        ("kv_cache_bits", ctypes.c_int64),
        ("started_cache_bits", ctypes.c_int64),
        ("limit_watts", ctypes.c_double),
        ("reserved_watts", ctypes.c_double),
        ("reserved_until", ctypes.c_double),
        ("has_process", ctypes.c_int64),
    )

    def get_unverified_count(self) -> int:
        """Return the slots that the engine may still use for calls that are no longer charged."""
        return self.unverified_count if self.unverified_at > self.verified_at else 0

    def add_unverified_calls(self, cancelled_at: float, call_count: int = 1) -> None:
        """Call this before the release. A process newer than `cancelled_at` has no such work."""
        if cancelled_at > self.verified_at:
            self.unverified_count = self.get_unverified_count() + call_count
            self.unverified_at = max(self.unverified_at, cancelled_at)

    def has_hidden_work(self, now: float) -> bool:
        """Return whether the engine may be in a model load or a prefill that no gauge counts."""
        has_work = self.is_load_requested or self.is_resuming or now < self.hidden_work_until
        return bool(self.is_loading or (has_work and self.is_running()))

    def is_running(self) -> bool:
        return bool(self.has_process or not self.process_error) and self.phase != Phase.SUSPENDED

    def may_have_work(self, now: float) -> bool:
        return bool(self.charged_count or self.get_unverified_count() or self.has_hidden_work(now))


def encode_error(message: str) -> bytes:
    """Return `message` as the value of an error field."""
    return message.encode(errors="replace")[:_ERROR_BYTES]
