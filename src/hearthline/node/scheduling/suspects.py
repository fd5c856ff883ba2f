"""Which jobs may share a GPU with a request that may have crashed an engine.

A router fails a request at its second crash at the same point of its output, or at its third
crash. So a suspect must not be at such a point while another request is likely to cause a crash:
one that is in its prefill, or another suspect that is at the point of its own crash.
"""

from collections.abc import Sequence

from hearthline.node.scheduling.jobs import Job
from hearthline.protocol.messages import CRASH_START_TOKENS

_STAGGER_TOKENS = 4


def is_isolated(job: Job) -> bool:
    """Return whether a crash now would fail the job, so that no other prefill may start."""
    if not (crashes := job.crashes):
        return False
    token_count = max(crashes.token_count, job.count_generated_tokens())
    return crashes.count > 1 or token_count <= CRASH_START_TOKENS


def is_suspected(job: Job) -> bool:
    """Return whether `job` still counts as a suspect.

    After a single crash, the suspicion ends when the output is twice as long as it was then.
    """
    if not (crashes := job.crashes) or crashes.count > 1:
        return job.is_suspect
    return job.count_generated_tokens() <= 2 * max(crashes.token_count, CRASH_START_TOKENS)


def can_share_gpu(job: Job, others: Sequence[Job]) -> bool:
    """Return whether `job` may join `others`, a GPU's granted jobs and holds.

    An isolated flex job is no obstacle to interactive work, which preempts it.
    """
    if any(is_isolated(other) and (job.is_flex or not other.is_flex) for other in others):
        return False
    if not job.is_suspect:
        return True
    suspects = [other for other in others if is_suspected(other)]
    if is_isolated(job):
        return not suspects and all(_is_prefilled_before(other, job) for other in others)
    return all(_reaches_crash_before(other, job) for other in suspects)


def _is_prefilled_before(other: Job, job: Job) -> bool:
    if other.first_output or other.is_flex:
        return True
    return other.is_granted and other.due_at <= job.deadline_at


def _reaches_crash_before(other: Job, job: Job) -> bool:
    """Return whether `other` passes the point of its crash before `job` reaches its own.

    The streams of a GPU advance together, so `other` keeps the lead that it has now.
    """
    if not (job.crashes and other.crashes and other.first_output):
        return False
    remaining_tokens = other.crashes.token_count - other.token_count
    return remaining_tokens + _STAGGER_TOKENS <= job.crashes.token_count
