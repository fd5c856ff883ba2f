"""The fixed panel, and the MQTT panel with a real Mosquitto."""

import asyncio
import contextlib
import getpass
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace
from paho.mqtt import publish

from hearthline.node.config import NodeConfig
from hearthline.node.panels.config import FixedPanelConfig, MqttPanelConfig
from hearthline.node.panels.mqtt import MqttPanel
from hearthline.node.state_files import WATCHDOG_PID_FILE, find_process
from hearthline.node.status import read_status
from hearthline.node.time_budget import NOTICE_S
from hearthline.runtime import Runtime
from tests.support.cluster import override_config
from tests.support.managed_home import ManagedHome
from tests.support.sdk import cancel_chat
from tests.support.waiting import wait_for_result, wait_until

TOPIC = "home/gpu/budget"
LOGIN = {"username": "home", "password": "pass wörd"}
LONG_STREAM = {"stream": True, "extra_body": {"fake_output_tokens": 9000}}


@pytest.fixture
def broker(tmp_path):
    if not shutil.which("mosquitto"):
        pytest.skip("needs mosquitto")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    users_path, config_path = tmp_path / "users", tmp_path / "mosquitto.conf"
    subprocess.run(["mosquitto_passwd", "-b", "-c", users_path, *LOGIN.values()], check=True)
    config_path.write_text(
        f"user {getpass.getuser()}\nlistener {port} 127.0.0.1\npassword_file {users_path}\n"
    )
    (password_path := tmp_path / "password").write_text(f"{LOGIN['password']}\n")

    def publish_payload(payload, *, is_retained=False):
        publish.single(TOPIC, payload, 1, is_retained, "127.0.0.1", port, auth=dict(LOGIN))

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(["mosquitto", "-c", config_path]) as process:
        try:
            wait_until(is_listening)
            config = MqttPanelConfig(f"mqtt://127.0.0.1:{port}", TOPIC, "home", password_path)
            yield SimpleNamespace(
                config=config, port=port, process=process, publish_payload=publish_payload
            )
        finally:
            process.kill()


@contextlib.asynccontextmanager
async def watch_panel(config):
    """Yield the watts and the `asked_at` of each confirmation."""
    runtime, confirmations = Runtime(), []
    panel = MqttPanel(config, runtime)
    runtime.spawn_task(panel.watch_budget(lambda *values: confirmations.append(values[:2])))
    try:
        yield confirmations
    finally:
        await runtime.cancel_tasks()


async def publish_until_confirmed(broker, confirmations, watts):
    def is_confirmed():
        broker.publish_payload(watts, is_retained=True)
        return confirmations and confirmations[-1][0] == watts

    await wait_for_result(is_confirmed)


async def test_retained_invalid_and_oversized_messages_renew_nothing(broker):
    broker.publish_payload(900, is_retained=True)
    async with watch_panel(broker.config) as confirmations:
        await asyncio.sleep(1)
        for payload in ("unavailable", "", b"\xff", "800" + " " * 100_000):
            broker.publish_payload(payload)
            await asyncio.sleep(0.3)
        assert confirmations == []
        await publish_until_confirmed(broker, confirmations, 420)
        silent_at = time.monotonic()
        broker.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(3.5)  # A request and a new connection time out.
        broker.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(2.5)
        assert confirmations[-1][1] < silent_at
        await publish_until_confirmed(broker, confirmations, 300)
        connections = psutil.Process().net_connections()
        assert sum(each.raddr[1:] == (broker.port,) for each in connections) == 1


async def test_delayed_message_is_leased_from_before_its_publication(broker):
    is_flowing = asyncio.Event()
    is_flowing.set()

    async def relay_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(4096):
                await is_flowing.wait()
                writer.write(data)

    async def serve_connection(reader, writer):
        broker_reader, broker_writer = await asyncio.open_connection("127.0.0.1", broker.port)
        await asyncio.gather(relay_bytes(reader, broker_writer), relay_bytes(broker_reader, writer))

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as proxy:
        url = f"mqtt://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        async with watch_panel(replace(broker.config, url=url)) as confirmations:
            await publish_until_confirmed(broker, confirmations, 420)
            published_at = {}
            while sum(watts > 500 for watts, _ in confirmations) < 3:
                is_flowing.clear()
                broker.publish_payload(watts := 501 + len(published_at))
                published_at[watts] = time.monotonic()
                await asyncio.sleep(0.6)
                is_flowing.set()
                await asyncio.sleep(0.3)
    assert all(asked_at < published_at[watts] for watts, asked_at in confirmations if watts > 500)


@contextlib.contextmanager
def publish_budget(broker):
    """Publish the yielded object's `watts` as a retained message, unless that is None."""
    budget, is_stopped = SimpleNamespace(watts=1000), threading.Event()

    def publish_repeatedly():
        while not is_stopped.wait(0.5):
            if (watts := budget.watts) is not None:
                broker.publish_payload(watts, is_retained=True)

    (thread := threading.Thread(target=publish_repeatedly)).start()
    try:
        yield budget
    finally:
        is_stopped.set()
        thread.join()


def start_home(create_cluster, panel):
    adjust_config = override_config(NodeConfig, panel_url=None, panel=panel, watchdog="spawn")
    cluster = create_cluster(node_count=1, router_count=1, adjust_config=adjust_config)
    return ManagedHome(cluster, "local-node-0")


def test_agent_obeys_mqtt_silence_and_watchdog_obeys_a_cut(broker, create_cluster):
    with publish_budget(broker) as budget:
        home = start_home(create_cluster, broker.config)
        engine = psutil.Process(home.node.engines[0].pid)
        with home.create_chat("Hi", **LONG_STREAM) as stream:
            request_id, budget.watts = next(stream).id, None
            time.sleep(NOTICE_S)
            assert engine.status() != psutil.STATUS_STOPPED
            assert not home.cluster.find_active_nodes()
            cancel_chat(home.client, request_id)
        budget.watts = 1000
        home.wait_until_available()
        with home.create_chat("Hi", **LONG_STREAM) as stream, contextlib.ExitStack() as stack:
            next(stream)
            os.kill(home.node.pid, signal.SIGSTOP)
            stack.callback(os.kill, home.node.pid, signal.SIGCONT)
            budget.watts = 0
            broker.publish_payload(0)
            time.sleep(NOTICE_S)
            assert engine.status() == psutil.STATUS_STOPPED


def test_fixed_budget_limits_the_slots_and_ends_with_a_hung_watchdog(create_cluster):
    home = start_home(create_cluster, FixedPanelConfig(150))
    wait_until(lambda: home.read_gpu_status().allowed_slots == 2)
    assert read_status(home.config).budget_watts == 150
    watchdog = find_process(home.config.state_directory / WATCHDOG_PID_FILE)
    with home.create_chat("Hi", **LONG_STREAM) as stream, contextlib.ExitStack() as stack:
        next(stream)
        watchdog.suspend()
        stack.callback(watchdog.resume)
        time.sleep(NOTICE_S)
        is_stopped = psutil.Process(home.node.engines[0].pid).status() == psutil.STATUS_STOPPED
        assert is_stopped or not home.cluster.find_active_nodes()
