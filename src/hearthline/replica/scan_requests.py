"""Has running members verify their checksums before another replica's etcd starts.

Any of them can lead, and a leader's snapshot replaces the database of a member that is behind.
"""

import asyncio
import logging
from collections.abc import Callable

from hearthline.config import ConfigError
from hearthline.replica.consistency import wait_while_responsive
from hearthline.replica.etcd_process import STOP_TIMEOUT_S
from hearthline.replica.isolation import POLL_INTERVAL_S
from hearthline.replica.replica import Replica
from hearthline.store.interface import StoreUnavailableError

SCAN_PATH = "scan"

_logger = logging.getLogger(__name__)
_MAX_LOG_CATCH_UP_COUNT = 2500
"""Half of the entries that a running etcd keeps from before its last snapshot."""


async def request_peer_scans(replica: Replica, should_stop: Callable[[], bool]) -> None:
    """Return when each running member has been scanned, has stopped or does not respond."""

    def can_lead(name: str) -> bool:
        report = replica.exchange.get_reports().get(name)
        return bool(report and report.is_etcd_running and report.candidate_index is not None)

    async def request_scan(name: str) -> None:
        async def should_wait() -> bool:
            return can_lead(name) and not should_stop()

        body = b"%d" % replica.exchange.state.durable_index
        call = replica.group.send_command(replica.config.get_replica(name), SCAN_PATH, body)
        try:
            await wait_while_responsive(call, should_wait, name)
        except (ConfigError, StoreUnavailableError) as error:
            _logger.warning("a replica's checksums are not verified", extra={"error": str(error)})
            await asyncio.sleep(STOP_TIMEOUT_S)  # If it is damaged, its etcd is exiting.

    await asyncio.gather(*map(request_scan, filter(can_lead, replica.exchange.get_reports())))


async def wait_for_own_scan(replica: Replica, peer_index: int) -> None:
    """Raises `StoreUnavailableError` for damage. Before its first election, etcd serves no read."""
    oldest_index = replica.exchange.state.commit_index - _MAX_LOG_CATCH_UP_COUNT
    if peer_index >= max(replica.log_start_index, oldest_index):
        return  # Log entries carry no damage, and this replica may have the only copy of them.
    replica.scan_request_count = request_count = replica.scan_request_count + 1
    while replica.etcd_status and replica.answered_scan_request_count < request_count:
        await asyncio.sleep(POLL_INTERVAL_S)
    if reason := replica.exchange.state.stale_reason:
        raise StoreUnavailableError(reason)
