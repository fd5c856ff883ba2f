import pytest

from hearthline.journal.requests import RequestJournal
from tests.support.records import open_store_with_sessions


@pytest.fixture
async def store(tmp_path):
    async with open_store_with_sessions(tmp_path) as store:
        yield store


@pytest.fixture
def journal(store):
    return RequestJournal(store)
