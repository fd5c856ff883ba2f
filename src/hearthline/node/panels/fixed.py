"""A budget that the configuration sets."""

import asyncio

from hearthline.node.interfaces import ConfirmationHandler
from hearthline.node.panels.answers import Answer, AnswerReporter
from hearthline.node.panels.config import FixedPanelConfig
from hearthline.node.time_budget import POLL_INTERVAL_S
from hearthline.runtime import Runtime


class FixedPanel:
    """A `Panel` that renews its lease like any other, so that a hung watchdog still ends it."""

    def __init__(self, config: FixedPanelConfig, runtime: Runtime) -> None:
        self._answer = Answer(config.budget_watts)
        self._get_time = runtime.get_time

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        reporter = AnswerReporter(handle_confirmation)
        while True:
            reporter.report_answer(self._answer, self._get_time())
            await asyncio.sleep(POLL_INTERVAL_S)
