"""Dialling, redialling and closing of a node's links."""

import asyncio
from asyncio import sleep
from types import SimpleNamespace
from unittest import mock

import pytest

from hearthline.node import main
from hearthline.node.directory_file import load_directories, save_directories
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import Directory, Hello, Report, Welcome
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.trust import TRUST_FILE
from hearthline.runtime import Runtime
from tests.support.node import ScriptedHome, ScriptedRouter, build_node_config, with_home
from tests.support.waiting import wait_for_result


def count_hellos(router):
    return sum(isinstance(message, Hello) for message in router.received)


@pytest.mark.parametrize("outage_s", [0, 0.7, 30])
@with_home()
async def test_restarted_routers_are_redialled_within_2_s(home, outage_s):
    routers = home.network.routers.values()
    for router in routers:
        router.is_listening = False
        router.close()
    await sleep(outage_s)
    for router in routers:
        router.is_listening = True
    await sleep(2)
    assert [count_hellos(router) for router in routers] == [2, 2]
    assert len(home.network.dialled_addresses) <= 2 * (5 + 1.5 * outage_s)


@with_home()
async def test_router_that_accepts_and_closes_is_not_flooded(home):
    for _ in range(1000):
        home.router.close()
        await sleep(0.01)
    assert count_hellos(home.router) <= 16


@pytest.mark.parametrize(("has_attempt", "timeout_s"), [(True, 5), (False, 9)])
@with_home()
async def test_silent_link_is_closed_and_redialled(home, has_attempt, timeout_s):
    if has_attempt:
        home.router.start_attempt()
    home.router.is_silent = True
    await sleep(timeout_s - 0.1)
    assert count_hellos(home.router) == 1
    await sleep(2)
    assert (count_hellos(home.router), count_hellos(home.other_router)) == (2, 1)


@with_home()
async def test_link_stays_open_at_both_ends_while_a_large_message_arrives(home):
    home.router.is_silent = True
    for _ in range(10):
        home.router.received.clear()
        home.router.received_byte_count += 50_000
        await sleep(1.5)
        assert {type(message) for message in home.router.received} == {Report}
    assert home.router.handler


@with_home()
async def test_directory_adds_one_link_for_each_address(home):
    added = {
        "c:1": ScriptedRouter("c"),
        "n2:1": ScriptedRouter("n2", "boulder"),
        "n3:1": ScriptedRouter("n3", "boulder"),
    }
    home.network.routers |= added
    home.router.deliver(Directory([["a:1"], ["c:1"], ["n1:1", "n2:1", "n3:1"], []]))
    await sleep(5)
    assert [count_hellos(router) for router in added.values()] == [1, 1, 1]
    assert count_hellos(home.router) == 1


@with_home()
async def test_home_links_to_every_router_of_a_neighbour_until_that_is_removed(home):
    neighbours = {f"n{i}:1": ScriptedRouter(f"n{i}", "boulder") for i in range(3)}
    home.network.routers |= neighbours
    first = neighbours["n0:1"]
    home.router.deliver(Directory([], {"boulder": ["n0:1"]}))
    await sleep(0.01)
    first.deliver(Directory([[address] for address in neighbours]))
    await sleep(0.01)
    assert [count_hellos(router) for router in neighbours.values()] == [1, 1, 1]
    first.start_attempt()
    home.router.deliver(Directory([], {}))
    await sleep(3)
    assert [bool(router.handler) for router in neighbours.values()] == [True, False, False]
    home.engine.calls[0].emit_text()
    home.engine.calls[0].finish()
    await sleep(3)
    assert not first.handler
    assert [count_hellos(router) for router in neighbours.values()] == [1, 1, 1]


@with_home()
async def test_refused_home_backs_off_until_its_certificate_is_renewed(home):
    class RefusingRouter(ScriptedRouter):
        def send(self, message):
            asyncio.get_running_loop().call_soon(self.close, "this home was revoked")

    home.network.routers["c:1"] = RefusingRouter("c")
    home.router.deliver(Directory([["c:1"]]))
    await sleep(300)
    assert 8 <= home.network.dialled_addresses.count("c:1") <= 12
    assert "this home was revoked" in home.agent.links.errors["c:1"]
    accepting = home.network.routers["c:1"] = ScriptedRouter("c")
    home.agent.links.reset_backoff()
    await sleep(0.01)
    assert count_hellos(accepting) == 1


@with_home()
async def test_directory_of_another_metro_is_ignored(home):
    neighbour = home.network.routers["n:1"] = ScriptedRouter("n", "boulder")
    home.router.deliver(Directory([["n:1"]]))
    await sleep(0.01)
    neighbour.deliver(Directory([["elsewhere:1"]]))
    await sleep(2)
    assert "elsewhere:1" not in home.network.dialled_addresses


@with_home()
async def test_removed_router_keeps_its_link_but_is_not_redialled(home):
    removed = home.network.routers["c:1"] = ScriptedRouter("c")
    home.router.deliver(Directory([["c:1"]]))
    await sleep(0.01)
    home.router.deliver(Directory([]))
    await sleep(5)
    assert removed.handler
    removed.close()
    await sleep(5)
    assert home.network.dialled_addresses.count("c:1") == 1


@with_home()
async def test_two_addresses_of_one_router_give_one_link(home):
    class Alias(ScriptedRouter):
        def close(self, reason=""):
            self.handler = None

    alias = home.network.routers["alias:1"] = Alias("a")
    home.router.deliver(Directory([["alias:1"]]))
    await sleep(10)
    assert not alias.received
    assert home.network.dialled_addresses.count("alias:1") == 1


@pytest.mark.parametrize("message", [Welcome(99), Hello(1, 1, [], [])])
@with_home()
async def test_unexpected_message_is_a_protocol_error(home, message):
    with pytest.raises(ProtocolError):
        home.router.deliver(message)


@with_home()
async def test_pings_share_one_computation_of_the_states(home):
    ledger = home.agent.ledger
    with mock.patch.object(ledger, "get_states", wraps=ledger.get_states) as get_states:
        assert home.router.get_states() == home.other_router.get_states()
    assert get_states.call_count == 1


@with_home()
async def test_each_ping_reports_the_current_slots_and_backlog(home):
    def get_load():
        (state,) = home.router.get_states()
        return state.used_slots, round(state.backlog_ms, -1)

    assert get_load() == (0, 0)
    home.router.start_attempt(prompt_tokens=500)
    assert get_load() == (1, 510)
    await sleep(0.02)
    assert get_load() == (1, 490)
    home.engine.calls[0].emit_text()
    assert get_load() == (1, 0)
    home.engine.calls[0].finish()
    assert get_load() == (0, 0)


async def test_restarted_agent_dials_its_neighbours_while_its_metro_is_down(tmp_path):
    runtime = Runtime()
    home, successor = (ScriptedHome(build_node_config(), runtime) for _ in range(2))
    await home.start()
    await wait_for_result(lambda: home.router.handler, 0.01)
    home.router.deliver(Directory([], {"boulder": ["n:1"]}))
    runtime.spawn_task(save_directories(tmp_path, home.agent.links.get_directories))
    await wait_for_result(lambda: load_directories(tmp_path), 0.01)
    neighbour = ScriptedRouter("n", "boulder")
    successor.network.routers = {"n:1": neighbour}
    successor.agent.links.restore_directories(load_directories(tmp_path))
    await successor.start()
    await wait_for_result(lambda: count_hellos(neighbour), 0.01)
    for each in (home, successor):
        await each.agent.stop()
    await runtime.cancel_tasks()


@with_home()
async def test_routers_learn_of_changed_capabilities_at_once_and_on_a_new_link(home):
    home.engine.capabilities = frozenset({Capability.TOOLS, Capability.STOP})
    home.engine.set_health(True)
    assert home.router.received[-1].capabilities == (("stop", "tools"),)
    home.router.close()
    await sleep(3)
    hellos = [message for message in home.router.received if type(message) is Hello]
    assert hellos[-1].capabilities == (("stop", "tools"),) != hellos[0].capabilities


async def test_list_is_saved_once_the_disk_has_space_again(tmp_path, monkeypatch):
    """A home stores the trust list that it receives."""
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
