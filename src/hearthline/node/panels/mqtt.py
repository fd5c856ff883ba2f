"""A panel that publishes its budget to an MQTT broker.

A message may have waited for any time in the broker or the network, so its arrival cannot start
a lease. The client therefore sends the broker a request in each poll interval. The broker answers
it after all earlier messages, so a message that follows the answer is newer than the request.
"""

import asyncio
import contextlib
import logging
import ssl

import aiomqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from hearthline.config import ConfigError
from hearthline.node.http import parse_endpoint
from hearthline.node.interfaces import ConfirmationHandler
from hearthline.node.panels.answers import ANSWER_ERRORS, AnswerReporter, parse_answer
from hearthline.node.panels.config import MqttPanelConfig, read_secret
from hearthline.node.time_budget import ANSWER_TIMEOUT_S, POLL_INTERVAL_S, START_WINDOW_S
from hearthline.runtime import Runtime

MAX_PACKET_BYTES = 64 << 10
MAX_QUEUED_MESSAGES = 64
"""The limit on the messages of one poll interval.

Dropping later ones is safe, since each lease starts before all of them.
"""

_PORTS = {"mqtt": 1883, "mqtts": 8883}
_KEEP_ALIVE_S = 5
_RECONNECT_DELAY_S = 1.0
_UNUSED_TOPIC = "hearthline/unused"
"""Unsubscribing from it is a round trip that needs no permission and changes nothing."""
_client_logger = logging.Logger(__name__, logging.CRITICAL)
"""The library would log each failed connection."""


class MqttPanel:
    """A `Panel` whose each live message is one answer. A retained message is none."""

    def __init__(self, config: MqttPanelConfig, runtime: Runtime) -> None:
        self._config = config
        self._get_time = runtime.get_time
        scheme = config.url.partition(":")[0]
        self._endpoint = parse_endpoint(config.url, _PORTS[scheme])
        self._password = self._read_password()
        self._tls_context = None
        if scheme == "mqtts":
            try:
                self._tls_context = ssl.create_default_context(cafile=config.authority_path)
            except OSError as error:
                message = f"cannot load panel.authority_path {config.authority_path}: {error}"
                raise ConfigError(message) from error

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        reporter = AnswerReporter(handle_confirmation)
        while True:
            try:
                async with contextlib.AsyncExitStack() as stack:
                    # After a timeout, `__aenter__` leaves its socket open.
                    client = stack.push_async_exit(self._create_client())
                    await client.__aenter__()
                    await self._read_messages(client, reporter)
            except (aiomqtt.MqttError, OSError, ValueError) as error:
                _restore_cancellation()
                reporter.report_failure(error)
            await asyncio.sleep(_RECONNECT_DELAY_S)
            with contextlib.suppress(ConfigError):  # The file may be half written.
                self._password = self._read_password()

    def _read_password(self) -> str | None:
        path = self._config.password_path
        return read_secret(path, "password_path") if path else None

    def _create_client(self) -> aiomqtt.Client:
        """Return a client without an ID or a session, for which the broker queues nothing."""
        properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
        properties.MaximumPacketSize = MAX_PACKET_BYTES
        return aiomqtt.Client(
            self._endpoint.host,
            self._endpoint.port,
            username=self._config.username,
            password=self._password,
            logger=_client_logger,
            protocol=aiomqtt.ProtocolVersion.V5,
            timeout=ANSWER_TIMEOUT_S,
            keepalive=_KEEP_ALIVE_S,
            max_queued_incoming_messages=MAX_QUEUED_MESSAGES,
            properties=properties,
            tls_context=self._tls_context,
        )

    async def _read_messages(self, client: aiomqtt.Client, reporter: AnswerReporter) -> None:
        topic = self._config.topic
        heard_at = previous_asked_at = self._get_time()
        (reason,) = await client.subscribe(topic)
        if reason != 0:
            raise aiomqtt.MqttError(f"the broker refused the subscription to {topic!r}: {reason}")
        while True:
            asked_at = self._get_time()
            await client.unsubscribe(_UNUSED_TOPIC)
            messages = [await anext(client.messages) for _ in range(len(client.messages))]
            _restore_cancellation()
            if messages and not messages[-1].retain:
                heard_at = asked_at
                self._report_payload(messages[-1].payload, previous_asked_at, reporter)
            elif asked_at - heard_at > START_WINDOW_S:
                cause = f"no live message on {topic!r} for {START_WINDOW_S} s, expected 1 a second"
                reporter.report_failure(TimeoutError(cause))
            previous_asked_at = asked_at
            await asyncio.sleep(max(0.0, asked_at + POLL_INTERVAL_S - self._get_time()))

    def _report_payload(self, payload: bytes, asked_at: float, reporter: AnswerReporter) -> None:
        try:
            answer = parse_answer(payload, self._config.json_path, self._config.watts_per_unit)
        except ANSWER_ERRORS as error:
            reporter.report_failure(error)
        else:
            reporter.report_answer(answer, asked_at)


def _restore_cancellation() -> None:
    """Raise a pending cancellation again.

    aiomqtt can lose a cancellation that meets a reply, or replace it with its own error.
    """
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError
