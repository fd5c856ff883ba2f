"""A home stores the trust list that it receives."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from hearthline.node import main
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.trust import TRUST_FILE


async def test_list_is_saved_once_the_disk_has_space_again(tmp_path, monkeypatch):
    monkeypatch.setattr(main, "_SAVE_RETRY_DELAY_S", 0.01, raising=False)
    authority, directory = Authority.create(tmp_path / "authority"), tmp_path / "home"
    authority.issue_credentials(directory, Identity(Role.NODE, "garage", "denver"))
    config = SimpleNamespace(credentials_directory=directory, source_host=None)
    network = main._create_network(config)
    authority.rotate_root("add")
    content = (authority.directory / TRUST_FILE).read_bytes()
    with mock.patch("os.fsync", side_effect=OSError("full")):
        network.trust.merge_list(content)
    async with asyncio.timeout(30):
        while not (directory / TRUST_FILE).exists():
            await asyncio.sleep(0.01)
    assert (directory / TRUST_FILE).read_bytes() == content
