"""A node whose every frame a test chooses. It links to a real router with a real credential."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from pathlib import Path

from hearthline.protocol.addresses import split_address
from hearthline.protocol.framing import FrameDecoder, encode_frame
from hearthline.protocol.link import Identity, Message, Role
from hearthline.protocol.messages import (
    PROTOCOL_VERSION,
    Cancel,
    Decline,
    Goodbye,
    GpuInfo,
    GpuState,
    Grant,
    Hello,
    Ping,
    Pull,
    Report,
    Reserve,
    Stopped,
    StopReason,
)
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import ROUTER_HOSTNAME, create_client_context
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.waiting import wait_for_result

IDLE_STATES = [GpuState(0, 256, 0, 1_000_000, 1_000_000)]
"""The most attractive state that the protocol can express."""
HELLO = Hello(PROTOCOL_VERSION, PROTOCOL_VERSION, [GpuInfo(MODEL, 32_768, 256)], IDLE_STATES)


@dataclass
class MockNode:
    """Looks idle, pulls every reservation unless `is_pulling` is false, and redials at once."""

    node_id: str
    credentials_directory: Path
    router_address: str
    handle_grant: Callable[["MockNode", Grant], None]
    is_pulling: bool = True
    received: list[Message] = field(default_factory=list)
    writer: asyncio.StreamWriter = field(init=False)
    hello: Hello = field(default_factory=lambda: HELLO)
    """For the next link."""

    def list_received(self, message_type: type) -> list:
        return [message for message in self.received if isinstance(message, message_type)]

    def list_close_reasons(self) -> list[str]:
        return [goodbye.reason for goodbye in self.list_received(Goodbye)]

    def send(self, *frames: Message | bytes) -> None:
        if not self.writer.is_closing():
            encoded = (f if isinstance(f, bytes) else encode_frame(f) for f in frames)
            self.writer.write(b"".join(encoded))

    async def open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(
            *split_address(self.router_address),
            ssl=create_client_context(self.credentials_directory),
            server_hostname=ROUTER_HOSTNAME,
        )

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                await self._serve_link()
            await asyncio.sleep(0.01)

    async def _serve_link(self) -> None:
        reader, self.writer = await self.open_connection()
        decoder = FrameDecoder()
        try:
            self.send(self.hello)
            while data := await reader.read(1 << 16):
                for message in decoder.decode_messages(data):
                    self.received.append(message)
                    self._handle_message(message)
        finally:
            self.writer.transport.abort()

    def _handle_message(self, message: Message) -> None:
        match message:
            case Ping():
                self.send(Report(message.ping_id, IDLE_STATES))
            case Reserve() if self.is_pulling:
                self.send(Pull(message.handle, 0, message.prompt_tokens, IDLE_STATES))
            case Reserve():
                self.send(Decline(message.handle, False, IDLE_STATES))
            case Grant():
                self.handle_grant(self, message)
            case Cancel():
                self.send(Stopped(message.handle, StopReason.CANCELLED))


@contextlib.asynccontextmanager
async def run_mock_node(
    cluster, node_id: str, handle_grant=lambda node, grant: None, *, is_pulling: bool = True
) -> AsyncIterator[MockNode]:
    """Link a mock to the first router of a `RunningCluster`, and wait until it may get work."""
    router, directory = cluster.description.routers[0], cluster.state_directory / node_id
    identity = Identity(Role.NODE, node_id, router.metro)
    Authority.load(cluster.state_directory).issue_credentials(directory, identity)
    node = MockNode(node_id, directory, router.link_address, handle_grant, is_pulling)
    task = asyncio.create_task(node.run())
    try:
        await wait_for_result(lambda: len(node.list_received(Ping)) >= 2, 0.01)
        yield node
    finally:
        task.cancel()
        await asyncio.wait([task])
