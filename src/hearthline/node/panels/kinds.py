"""Selection of the panel that a configuration names."""

import asyncio

from hearthline.node.config import NodeConfig
from hearthline.node.interfaces import ConfirmationHandler, Panel
from hearthline.node.panels.answers import Answer, AnswerReporter
from hearthline.node.panels.config import FixedPanelConfig, HttpPanelConfig
from hearthline.node.panels.http import HttpPanel
from hearthline.node.time_budget import POLL_INTERVAL_S
from hearthline.runtime import Runtime


class FixedPanel:
    """A `Panel` with a constant budget. Its lease is renewed too, so a hung watchdog ends it."""

    def __init__(self, config: FixedPanelConfig, runtime: Runtime) -> None:
        self._answer = Answer(config.budget_watts)
        self._get_time = runtime.get_time

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        reporter = AnswerReporter(handle_confirmation)
        while True:
            reporter.report_answer(self._answer, self._get_time())
            await asyncio.sleep(POLL_INTERVAL_S)


def create_panel(config: NodeConfig, runtime: Runtime, *, keeps_connection: bool = True) -> Panel:
    """Read the panel's files, or raise `ConfigError`. This does not contact the panel.

    An HTTP panel may serve one connection at a time, so only one process may keep its own open.
    """
    panel = config.panel or HttpPanelConfig(config.panel_url or "")
    if isinstance(panel, FixedPanelConfig):
        return FixedPanel(panel, runtime)
    if isinstance(panel, HttpPanelConfig):
        return HttpPanel(panel, runtime, keeps_connection=keeps_connection)
    # Imported here, so that other homes do not hold the MQTT client in memory.
    from hearthline.node.panels.mqtt import MqttPanel

    return MqttPanel(panel, runtime)
