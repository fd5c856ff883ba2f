"""The agent's status file."""

from asyncio import sleep
from unittest.mock import Mock

from hearthline.node import status
from tests.support.node import with_home


@with_home()
async def test_status_is_published_once_its_file_can_be_created(home, tmp_path, monkeypatch):
    monkeypatch.setattr(status, "_build_status", Mock(return_value={}))
    path, agent = tmp_path / "status.json", Mock(config=Mock(state_directory=tmp_path))
    path.mkdir()
    home.runtime.spawn_task(status.publish_status(agent, [], home.runtime))
    await sleep(5)
    path.rmdir()
    await sleep(5)
    assert path.read_bytes() == b"{}"
