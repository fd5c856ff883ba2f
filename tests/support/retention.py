"""Runs the maintenance of a journal."""

from hearthline.journal.clock import ExpiryTime
from hearthline.journal.expiry import expire_texts, remove_archived_outcomes
from tests.support.records import archive_outcomes, get_objects, set_journal_time


async def run_maintenance(store, time_s):
    await set_journal_time(store, time_s)
    await archive_outcomes(store)
    await expire_texts(store, ExpiryTime(time_s))
    await remove_archived_outcomes(store, get_objects(store), ExpiryTime(time_s))
