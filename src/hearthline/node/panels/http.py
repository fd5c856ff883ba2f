"""A panel that answers HTTP requests."""

import asyncio
import contextlib
import math
from http import HTTPStatus

from hearthline.config import ConfigError
from hearthline.node.http import HttpPoller, StatusError
from hearthline.node.interfaces import ConfirmationHandler
from hearthline.node.panels.answers import ANSWER_ERRORS, AnswerReporter, find_value, parse_answer
from hearthline.node.panels.config import HttpPanelConfig, read_secret
from hearthline.node.time_budget import ANSWER_TIMEOUT_S, POLL_INTERVAL_S
from hearthline.runtime import Runtime

TOKEN_RETRY_DELAY_S = 10.0
"""The delay after a 401. Home Assistant reports each one to its owner as a failed login."""


class HttpPanel:
    """A `Panel` that polls a URL. An error, or an invalid or stale answer, counts as silence."""

    def __init__(
        self, config: HttpPanelConfig, runtime: Runtime, *, keeps_connection: bool = True
    ) -> None:
        self._config = config
        self._keeps_connection = keeps_connection
        self._runtime = runtime
        self._poller = self._create_poller()
        self._timestamp: bytes | None = None
        self._timestamp_asked_at = -math.inf
        """When the latest answer with a timestamp was asked for."""
        self._measured_at = -math.inf
        """A time before the timestamp's last change. The panel's own clock is never compared."""

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        reporter = AnswerReporter(handle_confirmation)
        while True:
            with contextlib.closing(self._poller):
                await self._poll_until_unauthorized(reporter)
            await asyncio.sleep(TOKEN_RETRY_DELAY_S)
            with contextlib.suppress(ConfigError):  # The file may be half written.
                self._poller = self._create_poller()

    def _create_poller(self) -> HttpPoller:
        path = self._config.token_path
        headers = f"Authorization: Bearer {read_secret(path, 'token_path')}\r\n" if path else ""
        return HttpPoller(self._config.url, headers=headers)

    async def _poll_until_unauthorized(self, reporter: AnswerReporter) -> None:
        config, runtime = self._config, self._runtime
        while True:
            asked_at = runtime.get_time()
            try:
                body = await self._poller.fetch_body(ANSWER_TIMEOUT_S)
                self._check_age(body, asked_at)
                answer = parse_answer(body, config.json_path, config.watts_per_unit)
            except (OSError, *ANSWER_ERRORS) as error:
                reporter.report_failure(error)
                status = error.status if isinstance(error, StatusError) else None
                if status == HTTPStatus.UNAUTHORIZED and config.token_path:
                    return
            else:
                reporter.report_answer(answer, asked_at)
            if not self._keeps_connection:
                self._poller.close()
            interval_s = POLL_INTERVAL_S * runtime.rng.uniform(0.9, 1.0)
            await asyncio.sleep(max(0.0, asked_at + interval_s - runtime.get_time()))

    def _check_age(self, body: bytes, asked_at: float) -> None:
        """Reject an answer whose timestamp has not changed for `max_age_s`.

        The first timestamp has an unknown age, so it counts as stale.
        """
        path, max_age_s = self._config.timestamp_path, self._config.max_age_s
        if path is None or max_age_s is None:
            return
        if (timestamp := find_value(body, path)) != self._timestamp:
            self._timestamp, self._measured_at = timestamp, self._timestamp_asked_at
        self._timestamp_asked_at = asked_at
        if asked_at - self._measured_at > max_age_s:
            raise ValueError(f"{path!r} has not been seen to change within {max_age_s:g} s")
