"""Keeps the registry's entries about a metro's homes current."""

import contextlib

from hearthline.jobs import JobRunner
from hearthline.journal.sessions import Membership
from hearthline.registry.entries import Change
from hearthline.registry.home_changes import (
    Certificate,
    DeleteTokens,
    RecordUses,
    is_recordable_use,
)
from hearthline.registry.state import Registry, RegistryError
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.registry.follower import RegistryFollower
from hearthline.runtime import Runtime

_INTERVAL_S = 2.0
_TOKEN_CHECK_INTERVAL_S = 3600.0
_MAX_ROWS_PER_ENTRY = 1000


async def record_certificates(
    metro: str,
    runtime: Runtime,
    fleet: Fleet,
    membership: Membership,
    follower: RegistryFollower,
    jobs: JobRunner,
) -> None:
    """Record the certificates with which homes link, and delete expired enrolment tokens."""
    tokens_due_at = runtime.get_time()

    def build_changes(registry: Registry) -> list[Change]:
        peers = (node.link.peer for node in fleet.nodes.values())
        unrecorded = [peer for peer in peers if is_recordable_use(registry, peer, metro)]
        certificates = tuple(map(Certificate.from_identity, unrecorded[:_MAX_ROWS_PER_ENTRY]))
        return [RecordUses(certificates)] if certificates else []

    async def update_registry() -> None:
        nonlocal tokens_due_at
        with contextlib.suppress(RegistryError):
            if build_changes(follower.current):
                await follower.append_changes(build_changes)
            while membership.is_first_member and runtime.get_time() >= tokens_due_at:
                if not await _delete_tokens(metro, runtime.get_wall_time(), follower):
                    tokens_due_at = runtime.get_time() + _TOKEN_CHECK_INTERVAL_S

    await jobs.run_job(
        "home_certificates", update_registry, _INTERVAL_S, is_assigned=lambda: follower.is_complete
    )


async def _delete_tokens(metro: str, now: float, follower: RegistryFollower) -> bool:
    """Return whether more expired tokens remain."""
    tokens = follower.current.tokens.items()
    expired = [name for name, token in tokens if token.metro == metro and token.expires_at <= now]
    if expired:
        change = DeleteTokens(tuple(expired[:_MAX_ROWS_PER_ENTRY]))
        await follower.append_changes(lambda _: [change])
    return len(expired) > _MAX_ROWS_PER_ENTRY
