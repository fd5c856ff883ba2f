"""Selection of the panel that a configuration names."""

from hearthline.node.config import NodeConfig
from hearthline.node.interfaces import Panel
from hearthline.node.panels.config import FixedPanelConfig, HttpPanelConfig
from hearthline.node.panels.fixed import FixedPanel
from hearthline.node.panels.http import HttpPanel
from hearthline.runtime import Runtime


def create_panel(config: NodeConfig, runtime: Runtime) -> Panel:
    """Read the panel's files, or raise `ConfigError`. This does not contact the panel."""
    panel = config.panel or HttpPanelConfig(config.panel_url or "")
    if isinstance(panel, FixedPanelConfig):
        return FixedPanel(panel, runtime)
    if isinstance(panel, HttpPanelConfig):
        return HttpPanel(panel, runtime)
    # Imported here, so that other homes do not hold the MQTT client in memory.
    from hearthline.node.panels.mqtt import MqttPanel

    return MqttPanel(panel, runtime)
