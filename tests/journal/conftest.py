import pytest

from tests.support.records import create_journal, open_store_with_sessions


@pytest.fixture
async def store(tmp_path):
    async with open_store_with_sessions(tmp_path) as store:
        yield store


@pytest.fixture
def journal(store):
    return create_journal(store)
