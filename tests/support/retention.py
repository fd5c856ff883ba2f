"""Runs the maintenance of a journal."""

from unittest.mock import Mock

from hearthline.journal.expiry import ExpiryBound, expire_batches, expire_texts
from hearthline.router.admin.monitor import Monitor
from tests.support.records import (
    RETENTION_S,
    batch_usage,
    set_journal_time,
)


async def sample_backlog_age_s(store, wall_time):
    """Return the value of the metric `usage_unexported_age_seconds`."""
    config = Mock(credentials_directory=None, journal=Mock(credentials_directory=None))
    runtime = Mock(get_time=lambda: 0.0, get_wall_time=lambda: wall_time)
    monitor = Monitor(Mock(store=store, runtime=runtime, config=config))
    return (await monitor.sample_journal()).unexported_age_s


async def run_maintenance(store, time_s):
    await set_journal_time(store, time_s)
    await batch_usage(store)
    await expire_texts(store, time_s)
    await expire_batches(store, ExpiryBound(time_s - RETENTION_S))
