"""Whether a lost attempt is retried, whether it counts, and who is to blame for it.

Blame needs evidence from two engines. One refusal may be a broken home's, and one crash another
request's doing. Two crashes at different points of the output may be the doing of two others, as
may two at the same late point if one of them happened during another request's prefill, or if the
request has tools: its token count is constant while an engine buffers a call.
"""

from msgspec.structs import replace

from hearthline.journal.records import AbandonedAttempt, Record, append_abandoned_attempt
from hearthline.protocol.errors import Failure
from hearthline.protocol.messages import (
    CRASH_START_TOKENS,
    LEASE_EXPIRED_MESSAGE,
    MAX_COUNT,
    CrashHistory,
)
from hearthline.router import failures
from hearthline.router.requests.events import AttemptLost, LossCause

MAX_STARTED_ATTEMPTS = 5
MAX_CRASH_COUNT = 3

_MAX_ISOLATED_PREEMPTIONS = 3
_UNISOLATED_SUSPECT = CrashHistory(1, MAX_COUNT)
"""A node runs no other suspect beside such a request, but any other work."""

_REFUSAL_CAUSES = (
    LossCause.INVALID_REQUEST,
    LossCause.CONTEXT_OVERFLOW,
    LossCause.OUTPUT_TOO_LARGE,
    LossCause.INVALID_OUTPUT,
)
CRASH_CAUSES = (LossCause.ENGINE_CRASHED, LossCause.SHARED_CRASH)


def is_refusal(loss: AttemptLost) -> bool:
    """Return whether only the node's word shows that the request is at fault."""
    return loss.cause in _REFUSAL_CAUSES and not _is_confirmed_overflow(loss)


def list_crashes(record: Record) -> list[AbandonedAttempt]:
    """Return the attempts lost to a crash that was not during another request's prefill."""
    return [lost for lost in record.abandoned_attempts if lost.cause == LossCause.ENGINE_CRASHED]


def _is_confirmed_overflow(loss: AttemptLost) -> bool:
    return loss.cause is LossCause.OUTPUT_TOO_LARGE and loss.has_large_output


def _disproves_refusals(cause: str, token_count: int | None) -> bool:
    return bool(token_count) and cause not in _REFUSAL_CAUSES


def _is_presumed_cause(loss: AttemptLost) -> bool:
    return loss.is_tenant_blocked and loss.cause == LossCause.ENGINE_CRASHED


def has_run(record: Record) -> bool:
    """Return whether a node has accepted the grant of an abandoned attempt."""
    return any(lost.cause != LossCause.REJECTED for lost in record.abandoned_attempts)


def _drop_refusals(record: Record) -> Record:
    """Drop the current node's refusals, whose repeats would displace the rest of the history."""
    attempts = tuple(
        lost
        for lost in record.abandoned_attempts
        if lost.node_id != record.node_id or lost.cause not in _REFUSAL_CAUSES
    )
    return replace(record, abandoned_attempts=attempts)


class RetryHistory:
    """What a request's lost attempts have shown. An adopter recovers no refusal."""

    __slots__ = (
        "_has_generated",
        "_isolated_preemption_count",
        "_reclaimed_node_ids",
        "blamed_node_ids",
        "crashes",
        "min_context_tokens",
        "refusal",
        "refusing_node_ids",
    )

    def __init__(self, record: Record) -> None:
        self.crashes: list[AbandonedAttempt] = []
        """The crashes that count against the request."""
        self._isolated_preemption_count = 0
        for lost in record.abandoned_attempts:
            if lost.cause in CRASH_CAUSES:
                self.crashes.append(lost)
            elif lost.cause == LossCause.PREEMPTED:
                self._isolated_preemption_count += self.crash_count > 1
        self._has_generated = any(
            _disproves_refusals(lost.cause, lost.token_count) for lost in record.abandoned_attempts
        )
        """An engine has accepted the request, so a refusal before any output fails nothing."""
        self.min_context_tokens = 0
        self.refusal: Failure | None = None
        """A trusted node's refusal, which awaits a second node's."""
        self.refusing_node_ids: tuple[str, ...] = ()
        self.blamed_node_ids: tuple[str, ...] = ()
        """The refusing nodes that a completion proves wrong. A schema violation is random."""
        self._reclaimed_node_ids: set[str | None] = set()

    @property
    def crash_count(self) -> int:
        return len(self.crashes)

    def defers_verdict(self, node_id: str | None, loss: AttemptLost) -> bool:
        """Return whether `loss` is a third crash that needs another home's word.

        One engine that crashes at varying points is as likely to be at fault as the request.
        """
        is_third = loss.cause in CRASH_CAUSES and self.crash_count == MAX_CRASH_COUNT - 1
        is_one_home = all(crash.node_id == node_id for crash in self.crashes)
        is_unproven = is_third and not (self._is_reproduced(loss) or _is_presumed_cause(loss))
        return is_unproven and is_one_home and loss.has_other_node

    def get_crash_history(self) -> CrashHistory | None:
        """Return the crashes by which a node isolates the request.

        Any request preempts isolated flex work, so after a few preemptions its isolation ends.
        """
        if self._isolated_preemption_count >= _MAX_ISOLATED_PREEMPTIONS:
            return _UNISOLATED_SUSPECT
        crashes = self.crashes
        return CrashHistory(len(crashes), crashes[-1].token_count or 0) if crashes else None

    def decide_retry(
        self, record: Record, loss: AttemptLost, *, is_adopted: bool
    ) -> Record | Failure:
        """Return the record of the next attempt, which has no node yet, or the outcome."""
        if _disproves_refusals(loss.cause, loss.token_count):
            self._has_generated, self.refusal = True, None
        if loss.cause is LossCause.PREEMPTED and self.crash_count > 1:
            self._isolated_preemption_count += 1
        is_repeated = is_refusal(loss) and record.node_id in self.refusing_node_ids
        if failure := self._find_request_fault(record, loss):
            return failure
        if is_repeated := is_repeated and not loss.token_count:
            record = _drop_refusals(record)
        started_count = record.started_count - (is_repeated or self._is_exempt(record, loss))
        if started_count >= MAX_STARTED_ATTEMPTS:
            if self.refusal and len(self.refusing_node_ids) > 1:
                return self.refusal
            cause = f"{loss.cause} {loss.message}"
            return failures.describe_exhausted_attempts(started_count, cause)
        may_have_been_seen = loss.was_relayed or (is_adopted and not loss.is_known_empty)
        return replace(
            record,
            attempt=record.attempt + 1,
            node_id=None,
            assigned_journal_s=None,
            started_count=started_count,
            was_restarted=record.was_restarted or may_have_been_seen,
            previous_node_id=record.node_id,
            abandoned_attempts=append_abandoned_attempt(
                record, loss.cause, loss.wall_time, loss.token_count
            ),
        )

    def _is_exempt(self, record: Record, loss: AttemptLost) -> bool:
        """Return whether `loss` does not count toward `MAX_STARTED_ATTEMPTS`."""
        if loss.cause is LossCause.RECLAIMED:
            is_first_cut = record.node_id not in self._reclaimed_node_ids
            self._reclaimed_node_ids.add(record.node_id)
            return is_first_cut
        if loss.cause is LossCause.UNKNOWN:
            return loss.message == LEASE_EXPIRED_MESSAGE
        return loss.cause in (LossCause.REJECTED, LossCause.PREEMPTED)

    def _is_reproduced(self, loss: AttemptLost) -> bool:
        """Return whether the crash `loss` is at the point of the previous one."""
        if not self.crashes or (previous := self.crashes[-1]).token_count is None:
            return False
        is_exact = previous.cause == loss.cause == LossCause.ENGINE_CRASHED and not loss.has_tools
        is_early = max(loss.token_count, previous.token_count) <= CRASH_START_TOKENS
        return is_early or (is_exact and loss.token_count == previous.token_count)

    def _record_crash(self, record: Record, loss: AttemptLost) -> bool:
        """Return whether the request is to blame."""
        node_id = record.node_id
        # The engine may be broken, and another can show that.
        is_same_home = bool(self.crashes) and self.crashes[-1].node_id == node_id
        is_proven = self._is_reproduced(loss) and not (is_same_home and loss.has_other_node)
        is_last = self.crash_count >= MAX_CRASH_COUNT - 1 and not self.defers_verdict(node_id, loss)
        self.crashes.append(
            AbandonedAttempt(record.attempt, node_id, loss.wall_time, loss.cause, loss.token_count)
        )
        return is_proven or is_last or _is_presumed_cause(loss)

    def _find_request_fault(self, record: Record, loss: AttemptLost) -> Failure | None:
        if _is_confirmed_overflow(loss):
            return failures.OUTPUT_TOO_LARGE
        if loss.cause in CRASH_CAUSES and self._record_crash(record, loss):
            return failures.ENGINE_CRASHED
        if not is_refusal(loss):
            return None
        if loss.larger_context_tokens > self.min_context_tokens:
            self.min_context_tokens = loss.larger_context_tokens
            return None
        if (node_id := record.node_id or "") not in self.refusing_node_ids:
            self.refusing_node_ids += (node_id,)
        is_invalid_output = loss.cause is LossCause.INVALID_OUTPUT
        if not is_invalid_output:
            if node_id not in self.blamed_node_ids:
                self.blamed_node_ids += (node_id,)
            if self._has_generated and not loss.token_count:
                return None
        if is_invalid_output:
            failure = failures.describe_invalid_output(loss.message)
        elif loss.cause is LossCause.OUTPUT_TOO_LARGE:
            failure = failures.OUTPUT_TOO_LARGE
        elif loss.cause is LossCause.CONTEXT_OVERFLOW:
            failure = failures.describe_context_overflow(f"The prompt is too long: {loss.message}")
        else:
            failure = Failure(400, "invalid_request", f"The engine refused it: {loss.message}")
        if not loss.has_other_node or (self.refusal and not loss.is_node_distrusted):
            return failure
        if not loss.is_node_distrusted:
            self.refusal = failure
        return None
