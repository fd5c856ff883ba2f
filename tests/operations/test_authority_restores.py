"""Without a fleet file, a restored backup of the authority's directory undoes no revocation."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import Mock

from hearthline.node import main
from hearthline.protocol.pki.authority import Authority, read_certificate
from hearthline.protocol.pki.trust import TRUST_FILE
from hearthline.protocol.pki.trust_cache import attach_trust_cache
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from tests.support.operations import invoke_command
from tests.support.operator_commands import create_authority_with_backup, revoke_router


def publish_diverged_lists(tmp_path):
    """Return a list that revokes only j1, and a newer one that revokes only j2."""
    lists = []
    for index, directory in enumerate(create_authority_with_backup(tmp_path), 1):
        number = read_certificate(tmp_path / f"j{index}").serial_number
        Authority.load(directory)._publish_trust_list([f"{number:x}"], seen_version=2**40 + index)
        lists.append((directory / TRUST_FILE).read_bytes())
    return lists


def start_home_network(tmp_path):
    config = SimpleNamespace(credentials_directory=tmp_path / "home", source_host=None)
    return main._create_network(config)


def test_revocation_outlasts_a_restore_of_the_authority_without_a_fleet_file(tmp_path):
    directory, backup = create_authority_with_backup(tmp_path)
    revoke_router("j1", directory)
    revoke_router("j2", backup)
    assert Authority.load(backup).is_revoked(read_certificate(tmp_path / "j1"))


def test_backup_on_another_machine_publishes_no_list_without_the_routers(tmp_path, monkeypatch):
    directory, backup = create_authority_with_backup(tmp_path)
    revoke_router("j1", directory)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "other-machine"))
    assert "--admin-config" in revoke_router("j2", backup, exit_code=2).stderr
    assert not (backup / TRUST_FILE).exists()
    revoke_router("j2", backup, "--offline")


def test_backup_from_before_a_rotation_publishes_no_list(tmp_path):
    directory, backup = create_authority_with_backup(tmp_path)
    invoke_command("credentials", "rotate-authority", "add", directory)
    assert "restore a later backup" in revoke_router("j2", backup, exit_code=2).stderr
    assert not (backup / TRUST_FILE).exists()


def test_user_without_a_configuration_directory_can_revoke(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "file"))
    directory, _ = create_authority_with_backup(tmp_path)
    revoke_router("j1", directory)
    assert Authority.load(directory).is_revoked(read_certificate(tmp_path / "j1"))


def test_restarted_home_keeps_a_revocation_that_a_newer_list_lacks(tmp_path):
    for content in publish_diverged_lists(tmp_path):
        start_home_network(tmp_path).trust.merge_list(content)
    assert len(start_home_network(tmp_path).trust.revoked_serial_numbers) == 2


async def test_restarted_router_gives_a_new_home_the_revocations_of_both_lists(tmp_path):
    def start_router_network():
        network = TlsNetwork(tmp_path / "r1")
        attach_trust_cache(network.trust, tmp_path / "cache.json")
        return network

    def accept_link(link):
        return Mock()

    for content in publish_diverged_lists(tmp_path):
        (tmp_path / "r1" / TRUST_FILE).write_bytes(content)
        start_router_network()
    router, home = start_router_network(), start_home_network(tmp_path)
    async with contextlib.AsyncExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))
        address = f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
        stack.callback(router.listen(address, accept_link).close)
        stack.callback(asyncio.create_task(router.distribute_trust_list()).cancel)
        for network in (router, home):
            stack.push_async_callback(network.abort_connections)
        await home.dial(address, accept_link)
        async with asyncio.timeout(20):
            while len(home.trust.revoked_serial_numbers) < 2:
                await asyncio.sleep(0.01)
    assert home.trust.revoked_serial_numbers == router.trust.revoked_serial_numbers
