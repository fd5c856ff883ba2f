"""The production agent in virtual time, between a scripted panel, engines and routers."""

import asyncio
import functools
import inspect
import itertools
from pathlib import Path
from typing import Any

from hearthline.node.agent import Agent
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.framing import FrameDecoder, encode_frame
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import Grant, Ping, Pull, Reserve, Stopped
from hearthline.runtime import Runtime
from hearthline.testbed.simulator.scheduler import Scheduler

IDLE_WATTS = 50
SLOT_WATTS = 100
FULL_WATTS = 10_000


def build_engine_config(**changes: Any) -> EngineConfig:
    keys = {
        "url": "http://127.0.0.1:1",
        "model": "test-model",
        "slots": 4,
        "context_tokens": 16_384,
        "idle_watts": IDLE_WATTS,
        "watts_per_slot": SLOT_WATTS,
        "active_watts": 0,
        "prefill_tokens_per_s": 1000,
        "decode_tokens_per_s": 100,
    }
    return EngineConfig(**keys | changes)


def build_node_config(**changes: Any) -> NodeConfig:
    keys = {
        "node_id": "home",
        "metro": "denver",
        "credentials_directory": Path("credentials"),
        "state_directory": Path("state"),
        "routers": ("a:1", "b:1"),
        "panel_url": "http://127.0.0.1:1",
        "engines": (build_engine_config(),),
    }
    return NodeConfig(**keys | changes)


class ScriptedPanel:
    def __init__(self, runtime: Runtime) -> None:
        self.budget_watts: float | None = FULL_WATTS
        """None is silence."""
        self.announcement = None
        self._runtime = runtime

    async def watch_budget(self, handle_confirmation) -> None:
        while True:
            if self.budget_watts is not None:
                handle_confirmation(self.budget_watts, self._runtime.get_time(), self.announcement)
            await asyncio.sleep(0.25)


class ScriptedCall:
    def __init__(self, engine: "ScriptedEngine", listener) -> None:
        self.listener = listener
        self.is_cancelled = False
        self.is_closed = False
        self.wake_count = 0
        self._engine = engine
        self._withheld_texts: list[str] | None = None

    def cancel(self) -> None:
        self.is_cancelled = True
        if self._engine.cancel_delay_s is not None:
            asyncio.get_running_loop().call_later(self._engine.cancel_delay_s, self.close)

    def pause_output(self) -> None:
        self._withheld_texts = self._withheld_texts or []

    def resume_output(self) -> None:
        texts, self._withheld_texts = self._withheld_texts, None
        if texts:
            self.listener.handle_text("".join(texts), len(texts))

    def write_token(self, text: str = "token ") -> None:
        """Act as `emit_text`, but obey `pause_output` as a socket does."""
        if self._withheld_texts is None:
            self.wake_count += 1
            self.emit_text(text)
        else:
            self._withheld_texts.append(text)

    def emit_text(self, text: str = "token ", token_count: int = 1) -> None:
        self.listener.handle_text(text, token_count)

    def finish(self, usage: dict[str, Any] | None = None) -> None:
        choice = {"index": 0, "delta": {}, "finish_reason": "stop"}
        self.listener.handle_finish({"choices": [choice]}, usage)
        self.close()

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.listener.handle_close()


class ScriptedEngine:
    def __init__(self) -> None:
        self.calls: list[ScriptedCall] = []
        self.cancel_delay_s: float | None = 0.01
        """None ignores cancels."""
        self.capabilities = frozenset(Capability)

    def get_capabilities(self):
        return self.capabilities

    def start_call(self, body: bytes, listener) -> ScriptedCall:
        self.calls.append(ScriptedCall(self, listener))
        return self.calls[-1]

    def defer_until_checked(self, callback) -> bool:
        return False

    async def watch_health(self, handle_health) -> None:
        self.set_health = handle_health
        handle_health(True)

    def get_open_calls(self) -> list[ScriptedCall]:
        return [call for call in self.calls if not call.is_closed]


class ScriptedRouter:
    """A router, and the node's `Link` to it. Messages pass through the real codec."""

    def __init__(self, name: str, metro: str = "denver") -> None:
        self.peer = Identity(Role.ROUTER, name, metro)
        self.received: list[Any] = []
        self.handler: Any = None
        self.is_listening = True
        self.is_silent = False
        self.received_byte_count = 0
        self._handles = itertools.count(1)

    def send(self, message) -> None:
        if self.handler:
            self.received += FrameDecoder().decode_messages(encode_frame(message))

    defer = send

    def close(self, reason: str = "closed by the test") -> None:
        if self.handler:
            asyncio.get_running_loop().call_soon(self.handler.handle_close, reason)
            self.handler = None

    def deliver(self, message) -> None:
        self.handler.handle_message(message)

    def reserve(self, prompt_tokens: int = 10, **fields: Any):
        """Return the node's `Pull` or `Decline`."""
        keys = {"gpu_index": 0, "prefixes": [], "time_left_ms": 800, "hold_ms": 300} | fields
        handle = next(self._handles)
        self.deliver(Reserve(handle=handle, prompt_tokens=prompt_tokens, **keys))
        return self.get_messages(handle)[0]

    def grant(
        self, handle: int, request_id: str = "", is_streaming: bool = True, **fields: Any
    ) -> None:
        request_id = request_id or f"{self.peer.name}-{handle}"
        self.deliver(Grant(handle, request_id, 1, b"{}", is_streaming, **fields))

    def start_attempt(self, request_id: str = "", is_streaming: bool = True, **fields: Any) -> int:
        pull = self.reserve(**fields)
        assert isinstance(pull, Pull)
        self.grant(pull.handle, request_id, is_streaming)
        return pull.handle

    def get_messages(self, handle: int, message_type: Any = object) -> list[Any]:
        return [
            message
            for message in self.received
            if getattr(message, "handle", None) == handle and isinstance(message, message_type)
        ]

    def get_stop_reasons(self, handle: int) -> list[Any]:
        return [message.reason for message in self.get_messages(handle, Stopped)]

    def get_states(self) -> list[Any]:
        self.deliver(Ping(1))
        return self.received.pop().states


class ScriptedNetwork:
    def __init__(self) -> None:
        self.routers = {"a:1": ScriptedRouter("a"), "b:1": ScriptedRouter("b")}
        self.dialled_addresses: list[str] = []

    async def dial(self, address: str, create_handler) -> None:
        self.dialled_addresses.append(address)
        router = self.routers.get(address)
        if router is None or not router.is_listening:
            raise ConnectionRefusedError
        router.handler = object()
        handler = create_handler(router)
        router.handler = router.handler and handler

    async def ping_nodes(self) -> None:
        while True:
            await asyncio.sleep(1)
            for router in self.routers.values():
                if router.handler and not router.is_silent:
                    router.get_states()


class ScriptedHome:
    def __init__(self, config: NodeConfig, runtime: Runtime) -> None:
        self.runtime = runtime
        self.panel = ScriptedPanel(runtime)
        self.network = ScriptedNetwork()
        self.router, self.other_router = self.network.routers.values()
        self.engines = [ScriptedEngine() for _ in config.engines]
        self.engine = self.engines[0]
        tracked_engines = [
            TrackedEngine(engine, EngineRecord(), None, runtime, needs_watchdog=False)
            for engine in self.engines
        ]
        self.agent = Agent(config, runtime, self.network, self.panel, tracked_engines)

    async def start(self) -> None:
        self.agent.start()
        self.runtime.spawn_task(self.network.ping_nodes())
        await asyncio.sleep(0.01)


def run_in_virtual_time(create_subject):
    """Decorate a coroutine test whose first parameter is `await create_subject(runtime)`."""

    def decorate(test):
        @functools.wraps(test)
        def run_test(**arguments):
            scheduler = Scheduler(seed=1)

            async def run_main():
                await test(await create_subject(scheduler.main_process.runtime), **arguments)

            scheduler.run(run_main())

        parameters = list(inspect.signature(test).parameters.values())[1:]
        run_test.__signature__ = inspect.Signature(parameters)
        del run_test.__wrapped__
        return run_test

    return decorate


def with_home(gpu_count: int = 1, engine_keys: dict[str, Any] | None = None, **changes: Any):
    async def create_home(runtime: Runtime) -> ScriptedHome:
        engine_config = build_engine_config(**engine_keys or {})
        config = build_node_config(engines=(engine_config,) * gpu_count, **changes)
        home = ScriptedHome(config, runtime)
        await home.start()
        return home

    return run_in_virtual_time(create_home)
