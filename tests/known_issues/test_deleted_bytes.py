"""A delete removes a key, but does not overwrite its value in the store's files."""

from tests.support.expected_failures import check_setup
from tests.support.receipts import COMPLETION, finish_request
from tests.support.records import create_journal, open_store_with_sessions
from tests.support.retention import run_maintenance
from tests.support.simulation.requests import expect_failure


@expect_failure("K35: the write-ahead log keeps a deleted value")
async def test_deleted_text_is_in_no_file_of_the_journal(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)

    def list_files_with_text():
        paths = (path for path in tmp_path.rglob("*") if path.is_file())
        return [path.name for path in paths if COMPLETION.events[0].encode() in path.read_bytes()]

    async with open_store_with_sessions(tmp_path) as store:
        journal = create_journal(store)
        check_setup(not list_files_with_text(), "no text before the request")
        request_id = (await finish_request(journal, 0, COMPLETION)).info.request_id
        check_setup(list_files_with_text(), "the text to be stored")
        await journal.erase_outcome(await journal.read_outcome(request_id, "acme"))
        await run_maintenance(store, 200)
        check_setup((await journal.read_outcome(request_id, "acme")).is_deleted, "a tombstone")
        assert list_files_with_text() == []
