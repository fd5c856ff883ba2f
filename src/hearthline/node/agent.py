"""The node agent: connects the ledger, the lease and the attempts to links, panel and engines."""

import asyncio
import functools
import logging
import math
from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.node.attempt import Attempt
from hearthline.node.attempts import AttemptTable
from hearthline.node.coalescer import Coalescer
from hearthline.node.config import NodeConfig
from hearthline.node.interfaces import Announcement, CallHandler, Panel
from hearthline.node.links import LinkManager
from hearthline.node.power import PowerLease, compute_work_watts
from hearthline.node.prefix_announcer import PrefixAnnouncer
from hearthline.node.scheduling.gpu import Gpu
from hearthline.node.scheduling.ledger import GrantRejectedError, SlotLedger
from hearthline.node.time_budget import (
    LEASE_CHECK_INTERVAL_S,
    START_WINDOW_S,
    STOP_TIMEOUT_S,
    STREAM_LEASE_S,
)
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.node.unclaimed import HolderLeases, assign_unclaimed
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.grants import read_grant_body
from hearthline.protocol.link import Link, Message, Network
from hearthline.protocol.messages import (
    LEASE_EXPIRED_MESSAGE,
    MAX_COUNT,
    MAX_UNCLAIMED_COUNT,
    PROTOCOL_VERSION,
    Adopt,
    Cancel,
    Confirm,
    Decline,
    GpuCapabilities,
    GpuInfo,
    GpuState,
    Grant,
    Hello,
    Ping,
    Pull,
    Release,
    Report,
    Reserve,
    Stopped,
    StopReason,
    Welcome,
)
from hearthline.protocol.peer_messages import Call, Reply
from hearthline.runtime import Runtime, get_release

DRAIN_TIMEOUT_S = 60.0
"""The time that running requests get to finish before a pause, a stop or an announced cut."""

STOPPING_REASON = "the agent is stopping"
RESTARTING_REASON = "the agent restarts to announce an engine's limits"
_PING_STATES_MAX_AGE_S = 0.1
_MAX_PROBE_DELAY_S = 0.01
"""The delay after which a `Report` precedes a pull, because a router times the first reply."""
_SWEEP_INTERVAL_S = 1.0
_MIN_TIMER_DELAY_S = 0.001
_STOP_POLL_INTERVAL_S = 0.01
_logger = logging.getLogger(__name__)


class Agent:
    """Handles the routers' messages, and runs their grants within the home's power lease.

    `engines` are in the order of `config.engines`.
    """

    def __init__(
        self,
        config: NodeConfig,
        runtime: Runtime,
        network: Network,
        panel: Panel,
        engines: Sequence[TrackedEngine],
    ) -> None:
        self.config = config
        self.lease = PowerLease(START_WINDOW_S)
        gpus = [Gpu(i, config.engines[i], engine.calls) for i, engine in enumerate(engines)]
        self.ledger = SlotLedger(gpus, self.lease)
        self._stream_lease = PowerLease(STREAM_LEASE_S)
        self.links = LinkManager(config, runtime, network, self)
        self.home_calls: CallHandler | None = None
        self._holder_leases = HolderLeases(self.links)
        self._attempts = AttemptTable(config.engines)
        self._runtime = runtime
        self._instance_id = runtime.generate_secret(16)
        self._panel = panel
        self._engines = engines
        self._coalescer = Coalescer(config.coalesce_ms / 1000, runtime.get_time)
        self._announcer = PrefixAnnouncer(gpus, config.metro)
        self.pause_reason: str | None = None
        self._drain_ends_at = math.inf
        self._tasks: list[asyncio.Task[None]] = []
        self._budget_watts = 0.0
        self._reported_slots = [0] * len(engines)
        self._capabilities = self._read_capabilities()
        self._ping_states: list[GpuState] = []
        self._ping_states_expire_at = -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._sweep_at = 0.0
        self._is_stopping = False

    def start(self) -> None:
        spawn_task = self._runtime.spawn_task
        self._tasks.append(spawn_task(self._panel.watch_budget(self._handle_confirmation)))
        for gpu, engine in zip(self.ledger.gpus, self._engines, strict=True):
            handle_health = functools.partial(self._handle_health, gpu)
            self._tasks.append(spawn_task(engine.watch_health(handle_health)))
        self.links.start()
        self._handle_timer()

    def set_pause_reason(self, reason: str | None) -> None:
        """Take no work while there is a `reason`. What runs `DRAIN_TIMEOUT_S` later is moved."""
        is_restarting = self.pause_reason == RESTARTING_REASON and reason != STOPPING_REASON
        if is_restarting or self.pause_reason in (reason, STOPPING_REASON):
            return
        now, self.pause_reason = self._runtime.get_time(), reason
        self._drain_ends_at = (
            min(self._drain_ends_at, now + DRAIN_TIMEOUT_S) if reason else math.inf
        )
        _logger.info("pause changed", extra={"node": self.config.node_id, "reason": reason})
        if reason:
            self._attempts.stop_attempts(reason, is_flex_only=True)
        self._publish_changes(now)

    async def drain(self, reason: str = STOPPING_REASON) -> None:
        """Take no more work, and return when the running requests have finished or moved."""
        self.set_pause_reason(reason)
        get_time = self._runtime.get_time
        while get_time() < self._drain_ends_at and not self._attempts.is_drained(get_time()):
            await asyncio.sleep(_STOP_POLL_INTERVAL_S)

    async def stop(self) -> None:
        """Stop all work as in a reclaim without notice, tell the routers, and close the links."""
        self._is_stopping = True
        for task in self._tasks:
            task.cancel()
        if self._timer:
            self._timer.cancel()
        for gpu in self.ledger.gpus:
            gpu.is_healthy = False
        self._attempts.stop_attempts(STOPPING_REASON)
        self._publish_changes(self._runtime.get_time())
        for _ in range(round(STOP_TIMEOUT_S / _STOP_POLL_INTERVAL_S) + 1):
            if not any(gpu.jobs for gpu in self.ledger.gpus):
                break
            await asyncio.sleep(_STOP_POLL_INTERVAL_S)
        self.links.stop()

    def count_resources(self) -> dict[str, int]:
        """Return the sizes that fall to 0 on an idle node, so that a leak can be detected."""
        return self.ledger.count_resources() | self._attempts.count_resources()

    def handle_link_open(self, link: Link) -> None:
        """Send `Hello` on a new link."""
        gpus = []
        for engine in self.config.engines:
            watts = round(min(compute_work_watts(engine, engine.slots), MAX_COUNT))
            limits = engine.context_tokens, engine.slots, watts
            gpus.append(GpuInfo(engine.model, *limits, engine.model_version))
        states = self.ledger.get_states(self._runtime.get_time())
        link.send(
            Hello(
                PROTOCOL_VERSION,
                PROTOCOL_VERSION,
                gpus,
                states,
                release=get_release(),
                instance_id=self._instance_id,
                capabilities=self._capabilities,
                accepts_calls=bool(self.home_calls),
                profile=self.config.profile if self.config.releases_directory else None,
            )
        )

    def handle_link_message(self, link: Link, message: Message) -> None:
        now = self._runtime.get_time()
        match message:
            case Ping():
                if message.is_session_certain is not None:
                    self._holder_leases.record_session(link, message, now)
                self._announcer.prepare_reply(link)
                link.send(Report(message.ping_id, self._get_ping_states(now)))
            case Welcome():
                for engine, bit_count in zip(self._engines, message.kv_cache_bits, strict=False):
                    engine.set_kv_cache_bits(bit_count)
                if self.home_calls and message.accepts_calls:
                    self.home_calls.add_link(link)
            case Reserve():
                self._handle_reserve(link, message, now)
            case Release(is_attempt=True):
                self._attempts.release_route((link, message.handle), now)
            case Release():
                self.ledger.release_reservation((link, message.handle))
                self._pull_queued(now)
            case Grant():
                self._handle_grant(link, message, now)
            case Confirm():
                self._attempts.confirm_attempt((message.request_id, message.attempt))
                if not self.ledger.is_accepting:
                    self._publish_changes(now)
            case Adopt() | Cancel():
                self._attempts.claim_attempt(link, message, now)
            case Call() | Reply() if self.home_calls:
                self.home_calls.handle_message(link, message)
            case _:
                raise ProtocolError(f"a node does not accept {type(message).__name__}")

    def handle_link_close(self, link: Link, last_heard_at: float) -> None:
        self.ledger.release_link(link)
        if self.home_calls:
            self.home_calls.remove_link(link)
        self._announcer.remove_link(link)
        # The loss of a link must not prolong a lease that is running out.
        held_at = min(last_heard_at, self._holder_leases.get_renewal_time(link))
        self._holder_leases.remove_link(link)
        self._attempts.release_link(link, held_at)
        self._pull_queued(self._runtime.get_time())

    def has_running_attempt(self, link: Link) -> bool:
        return self._attempts.has_running_attempt(link)

    def _get_ping_states(self, now: float) -> list[GpuState]:
        """Return the GPUs' states, which are cached until they change. A backlog always changes."""
        if now >= self._ping_states_expire_at:
            self._ping_states = self.ledger.get_states(now)
            if not any(state.backlog_ms for state in self._ping_states):
                self._ping_states_expire_at = now + _PING_STATES_MAX_AGE_S
        return self._ping_states

    def _handle_reserve(self, link: Link, message: Reserve, now: float) -> None:
        self._pull_queued(now)
        self._announcer.prepare_reply(link)
        reply = self.ledger.reserve_slot(link, message, now)
        self._send_reply(link, reply)
        if isinstance(reply, Decline) and reply.is_queued:
            self._pull_queued(now)

    def _send_reply(self, link: Link, reply: Pull | Decline) -> None:
        """Send the answer to a reservation.

        A pull gets the request accepted, so it first waits for proof that the engine responds.
        """
        route = link, reply.handle
        reservation = self.ledger.find_reservation(route)
        if reservation is None or isinstance(reply, Decline):
            link.send(reply)
            return

        def send_report() -> None:
            link.send(Report(reply.handle, self.ledger.get_states(self._runtime.get_time())))

        def send_after_check() -> None:
            report_timer.cancel()
            states = self.ledger.get_states(self._runtime.get_time())
            if reservation.gpu.is_healthy:
                link.send(replace(reply, states=states))
            else:
                self.ledger.release_reservation(route)
                link.send(Decline(reply.handle, False, states))

        if self._engines[reservation.gpu.index].defer_until_checked(send_after_check):
            report_timer = asyncio.get_running_loop().call_later(_MAX_PROBE_DELAY_S, send_report)
        else:
            link.send(reply)

    def _handle_grant(self, link: Link, grant: Grant, now: float) -> None:
        """Start an attempt on the slot that `grant.handle` holds, or reject the grant."""
        grant = replace(grant, body=read_grant_body(grant), is_compressed=False)
        try:
            if self._attempts.is_known((grant.request_id, grant.attempt)):
                self.ledger.release_reservation((link, grant.handle))
                raise GrantRejectedError(f"attempt {grant.attempt} is already known")
            reservation = self.ledger.consume_pull(link, grant, now)
        except GrantRejectedError as error:
            link.send(Stopped(grant.handle, StopReason.REJECTED, str(error)))
        else:
            gpu = reservation.gpu
            self._attempts.add_attempt(
                Attempt(grant, reservation, self._coalescer, self._runtime, self._handle_change)
            )
            self._attempts.preempt_flex(gpu, self.ledger.get_allowed_slots(now)[gpu.index])
            self._attempts.preempt_flex_for_power(self.lease.get_newest_watts(now))
            self._announcer.announce_job(gpu, reservation.job, link.peer.metro, now)
            self._schedule_timer(now + LEASE_CHECK_INTERVAL_S, now)
        self._publish_changes(now)

    def _handle_change(self, attempt: Attempt) -> None:
        now = self._runtime.get_time()
        if not attempt.has_slot:
            self._attempts.retire_attempt(attempt, now)
            # The next turn may come before the ping that would carry the announcement.
            for link in self._announcer.list_unflushed_links(attempt.granted_at):
                self._announcer.prepare_reply(link)
                link.send(Report(0, self.ledger.get_states(now)))
        self._publish_changes(now)

    def _read_capabilities(self) -> GpuCapabilities:
        reports = (engine.get_capabilities() for engine in self._engines)
        return tuple(None if names is None else tuple(sorted(names)) for names in reports)

    def _handle_health(self, gpu: Gpu, is_healthy: bool) -> None:
        if (capabilities := self._read_capabilities()) != self._capabilities:
            self._capabilities = capabilities
            states = self.ledger.get_states(self._runtime.get_time())
            self.links.broadcast_message(Report(0, states, capabilities=capabilities))
        if is_healthy != gpu.is_healthy and not self._is_stopping:
            gpu.is_healthy = is_healthy
            gpu.cache.clear_prefixes()  # The engine has probably restarted.
            details = {"node": self.config.node_id, "gpu": gpu.index, "is_healthy": is_healthy}
            _logger.info("engine health changed", extra=details)
            self._publish_changes(self._runtime.get_time())

    def _handle_confirmation(
        self, budget_watts: float, asked_at: float, announcement: Announcement | None = None
    ) -> None:
        now, announced_watts = self._runtime.get_time(), math.inf
        if announcement and announcement.delay_s <= DRAIN_TIMEOUT_S:
            announced_watts = announcement.budget_watts
        has_changed = announced_watts != self.ledger.announced_watts
        self.ledger.announced_watts = announced_watts
        self.lease.confirm_budget(budget_watts, asked_at)
        self._stream_lease.confirm_budget(budget_watts, asked_at)
        if has_changed or self.lease.get_newest_watts(now) != self._budget_watts:
            self._apply_lease(now)

    def _apply_lease(self, now: float) -> None:
        budget_watts = self.lease.get_newest_watts(now)
        if budget_watts < self._budget_watts:
            self.ledger.drop_holds()
        self._budget_watts = budget_watts
        stop_time_s = max(gpu.calls.stop_time_s for gpu in self.ledger.gpus)
        running_watts = self._stream_lease.get_running_watts(now + stop_time_s)
        self._attempts.enforce_power(budget_watts, running_watts, now)
        self._publish_changes(now)
        cancel_at = self._stream_lease.get_next_expiry(now + stop_time_s) - stop_time_s
        self._schedule_timer(min(cancel_at, self.lease.get_next_expiry(now)), now)

    def _publish_changes(self, now: float) -> None:
        """Start the next prefills, report a change of `allowed_slots`, and use any free slot."""
        self._ping_states_expire_at = -math.inf
        self.ledger.is_accepting = self._attempts.has_buffer_space() and not self.pause_reason
        for gpu in self.ledger.gpus:
            gpu.update_averages(gpu.count_slots()[0], now)
            if gpu.scheduler.queue:
                self._schedule_timer(self._attempts.reject_late_attempts(now), now)
                can_start_call = self.ledger.can_start_call(gpu, now)
                self._schedule_timer(self._attempts.dispatch_prefill(gpu, can_start_call, now), now)
        allowed_slots = self.ledger.get_allowed_slots(now)
        if allowed_slots != self._reported_slots:
            self._reported_slots = allowed_slots
            self.links.broadcast_message(Report(0, self.ledger.get_states(now)))
        self._pull_queued(now)

    def _pull_queued(self, now: float) -> None:
        for link, reply in self.ledger.pull_queued(now):
            self._send_reply(link, reply)
        self._schedule_timer(self.ledger.get_next_pull_time(), now)

    def _report_unclaimed(self, now: float) -> None:
        unclaimed = assign_unclaimed(self._attempts, self.links.connections.values(), now)
        for link, request_ids in unclaimed.items():
            states = self.ledger.get_states(now)
            link.send(Report(0, states, tuple(request_ids[:MAX_UNCLAIMED_COUNT])))

    def _schedule_timer(self, due_at: float, now: float) -> None:
        """Make the agent's single timer fire by `due_at`."""
        if due_at < self._timer_at and not self._is_stopping:
            if self._timer:
                self._timer.cancel()
            delay_s = max(due_at - now, _MIN_TIMER_DELAY_S)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)
            self._timer_at = due_at

    def _handle_timer(self) -> None:
        """Enforce the power lease and, every `_SWEEP_INTERVAL_S`, the other timeouts."""
        now = self._runtime.get_time()
        self._timer, self._timer_at = None, math.inf
        is_sweep_due = now + _MIN_TIMER_DELAY_S >= self._sweep_at
        if is_sweep_due:
            self._sweep_at = now + _SWEEP_INTERVAL_S
        self._schedule_timer(self._sweep_at, now)
        if any(gpu.jobs for gpu in self.ledger.gpus):
            self._schedule_timer(now + LEASE_CHECK_INTERVAL_S, now)
        # The lease comes first: after a pause, its lapse is the cause and not a stalled engine.
        self._apply_lease(now)
        if is_sweep_due:
            for connection in self.links.connections.values():
                if connection.check_partial_input():  # The router's pings wait behind its message.
                    connection.link.send(Report(0, self.ledger.get_states(now)))
            self.links.close_silent_links(now)
            self.ledger.remove_expired(now)
            self._attempts.enforce_timeouts(now)
            for link in self._holder_leases.renew_leases(now):
                self._attempts.stop_held_attempts(link, LEASE_EXPIRED_MESSAGE)
            self._report_unclaimed(now)
            if self.pause_reason and now + _SWEEP_INTERVAL_S >= self._drain_ends_at:
                self._attempts.stop_attempts(self.pause_reason)
