"""Moves the metro's jobs away from a first member that alone cannot use the object store."""

import logging
import math

from msgspec.structs import replace

from hearthline.jobs import JobRunner
from hearthline.journal.sessions import Membership
from hearthline.objects.identity import VerifiedObjectStore
from hearthline.runtime import Runtime
from hearthline.storage_errors import OutageError

YIELD_DELAY_S = 10.0
"""How long another router must have the store before this one yields to it.

It exceeds the time in which every router notices an outage of the store itself, which therefore
moves nothing.
"""

_INTERVAL_S = 1.0
_PROBE_INTERVAL_S = 4.0
"""The pause after a probe that has given a result, so that probes do not overload a slow store."""
_FAILED_PROBE_COUNT = 2
_MAX_BRIEF_FAILURE_S = 3.0
"""A probe that takes longer to fail is not repeated before this router reports the failure."""

_logger = logging.getLogger(__name__)


class StoreAccessMonitor:
    """Publishes in this router's session whether it can read and write the object store.

    It probes only after a failed call, and while a member that has not yielded reports a failure.
    """

    def __init__(
        self, runtime: Runtime, membership: Membership, objects: VerifiedObjectStore
    ) -> None:
        self._runtime = runtime
        self._membership = membership
        self._objects = objects
        self._probe_name = runtime.generate_secret(8).hex()
        self._seen_failure_count = 0
        self._failed_probe_count = 0
        self._next_probe_at = -math.inf
        self._outranked_since: float | None = None
        """Since when this router has lacked the store while another had it."""

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job(
            "store_access", self._update_member, _INTERVAL_S, is_assigned=lambda: True
        )

    async def _update_member(self) -> None:
        membership, member = self._membership, self._membership.member
        others = [e for e in membership.members.values() if e.router_id != member.router_id]
        has_failed = self._objects.failure_count != self._seen_failure_count
        may_yield = any(e.has_objects is False and not e.has_yielded for e in others)
        started_at = self._runtime.get_time()
        if (
            has_failed or self._failed_probe_count or may_yield
        ) and started_at >= self._next_probe_at:
            if await self._probe_store():
                self._failed_probe_count = 0
            elif self._runtime.get_time() > started_at + _MAX_BRIEF_FAILURE_S:
                self._failed_probe_count = _FAILED_PROBE_COUNT
            else:
                self._failed_probe_count += 1
            self._seen_failure_count = self._objects.failure_count
            # A quick failure has made one call, and costs the store little.
            now = self._runtime.get_time()
            if not self._failed_probe_count or now > started_at + _MAX_BRIEF_FAILURE_S:
                self._next_probe_at = now + _PROBE_INTERVAL_S
        has_objects, now = self._failed_probe_count < _FAILED_PROBE_COUNT, self._runtime.get_time()
        if has_objects or not any(each.has_objects for each in others):
            self._outranked_since = None
        elif self._outranked_since is None:
            self._outranked_since = now
        since = self._outranked_since
        has_yielded = since is not None and now >= since + YIELD_DELAY_S
        if has_yielded and not member.has_yielded:
            _logger.warning("this router lacks the object store, and leaves its jobs to another")
        membership.member = replace(member, has_objects=has_objects, has_yielded=has_yielded)

    async def _probe_store(self) -> bool:
        path = f"checks/access-{self._probe_name}"
        try:
            await self._objects.create_object(path, b"probe")
            await self._objects.get_object(path)
            await self._objects.delete_object(path)
        except OutageError:
            return False
        return True
