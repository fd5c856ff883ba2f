"""Homes that speak the link protocol and have no agent or engine, so they cost little CPU time."""

import asyncio
import functools
import random
import time
from collections.abc import Callable, Sequence

import msgspec

from hearthline.node.coalescer import Coalescer, FlushPeriod
from hearthline.protocol import messages
from hearthline.protocol.events import Chunk, Event, TokenCounts, encode_usage
from hearthline.protocol.grants import read_grant_body
from hearthline.protocol.link import Identity, Link, Message, Role
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.plan import Home
from hearthline.testbed.scenario import GpuClass
from hearthline.testbed.workload.bodies import build_text

COALESCE_S = 0.05
FIRST_CHUNK = Chunk(b'{"choices":[{"index":0,"delta":{"role":"assistant","content":"Hello"}}]}')
LAST_CHUNK = Chunk(b'{"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}')


def call_later(delay_s: float, callback: Callable[..., object], *arguments: object) -> None:
    asyncio.get_running_loop().call_later(delay_s, callback, *arguments)


class EmulatedHome:
    """Reports a quarter of its slots as used, and adds the whole round trip to its replies."""

    def __init__(self, gpus: Sequence[GpuClass], link: Link) -> None:
        self.link, self.rtt_s = link, random.uniform(0.01, 0.045)
        self.coalescer = Coalescer(COALESCE_S, time.monotonic)
        self._gpus = gpus
        self._reservations: dict[int, messages.Reserve] = {}
        infos = [messages.GpuInfo(MODEL, 32768, gpu.slots) for gpu in gpus]
        link.send(messages.Hello(1, 2, infos, self._draw_states(), accepts_compression=True))

    def handle_message(self, message: Message) -> None:
        reply: Message
        match message:
            case messages.Ping():
                reply = messages.Report(message.ping_id, self._draw_states())
                call_later(self.rtt_s, self.link.send, reply)
            case messages.Reserve():
                rate = self._gpus[message.gpu_index].prefill_tokens_per_s
                backlog_ms = random.randrange(300) if random.random() < 0.17 else 0
                delay_ms = int(1000 * message.prompt_tokens / rate) + backlog_ms + 10
                reply = messages.Decline(message.handle, False, self._draw_states())
                if delay_ms < message.time_left_ms:
                    self._reservations[message.handle] = message
                    reply = messages.Pull(message.handle, delay_ms, 0, reply.states)
                call_later(self.rtt_s, self.link.send, reply)
            case messages.Release():
                self._reservations.pop(message.handle, None)
            case messages.Grant():
                reserve = self._reservations.pop(message.handle)
                fingerprints = [prefix.fingerprint for prefix in reserve.prefixes]
                self.link.defer(messages.Cached(reserve.gpu_index, fingerprints))
                EmulatedStream(self, self._gpus[reserve.gpu_index], message, reserve.prompt_tokens)

    def handle_close(self, reason: str) -> None:
        """A home does not dial again."""

    def _draw_states(self) -> list[messages.GpuState]:
        states = []
        for gpu in self._gpus:
            rates = int(gpu.prefill_tokens_per_s), int(gpu.decode_tokens_per_s)
            slots = round(random.random() * gpu.slots / 2), gpu.slots
            states.append(messages.GpuState(*slots, 0, *rates, gpu.slots / 4, rates[0] // 6))
        return states


class EmulatedStream:
    """Coalesces as an agent of the router's own release does."""

    def __init__(
        self, home: EmulatedHome, gpu: GpuClass, grant: messages.Grant, prompt_tokens: int
    ) -> None:
        self._link, self._handle = home.link, grant.handle
        output_tokens = msgspec.json.decode(read_grant_body(grant))["max_tokens"]
        self._counts = TokenCounts(prompt_tokens, output_tokens)
        self._token_s = (1 + 2 * gpu.decode_slowdown_per_stream) / gpu.decode_tokens_per_s
        self._sent_tokens = self._sequence = 0
        now, delay_s = time.monotonic(), home.rtt_s + prompt_tokens / gpu.prefill_tokens_per_s
        start_at = now + home.rtt_s + grant.flush_offset_ms / 1000
        self._period = FlushPeriod(start_at, grant.flush_interval_ms / 1000)
        self._coalescer = home.coalescer
        self._first_token_at = now + delay_s
        call_later(delay_s, self._send_update)
        call_later(delay_s + output_tokens * self._token_s, self._send_update)

    def collect_output(self) -> None:
        """`take_update` generates the text."""

    def take_update(self) -> tuple[Link, Message] | None:
        now, total = time.monotonic(), self._counts.completion_tokens
        if self._sent_tokens == total:
            return None
        token_count = min(total, max(1, round((now - self._first_token_at) / self._token_s) + 1))
        text = build_text(str(now), 5 * (token_count - self._sent_tokens))
        events: list[Event] = [text if self._sequence else FIRST_CHUNK]
        position = self._handle, self._sequence
        self._sequence, self._sent_tokens = self._sequence + 1, token_count
        if token_count == total:
            usage = encode_usage(self._counts)
            return self._link, messages.Finish(*position, [*events, LAST_CHUNK], usage)
        due_at, is_exact = self._coalescer.plan_stream_flush(
            token_count, self._first_token_at, self._period, now + self._token_s / 2
        )
        self._coalescer.schedule_flush(self, due_at, is_exact=is_exact)
        return self._link, messages.Events(*position, events, token_count)

    def _send_update(self) -> None:
        if update := self.take_update():
            self._link.send(update[1])


async def dial_routers(state: StateDirectory, home: Home, link_addresses: Sequence[str]) -> None:
    directory = state.path / home.node_id
    state.authority.issue_credentials(directory, Identity(Role.NODE, home.node_id, home.metro))
    for address in link_addresses:
        await TlsNetwork(directory).dial(address, functools.partial(EmulatedHome, home.gpus))
