"""The client of a home's fake panel."""

import aiohttp
import msgspec

from hearthline.config import ConfigError
from hearthline.testbed.fake_panel import PanelUpdate

_TIMEOUT = aiohttp.ClientTimeout(total=10)


async def update_panel(panel_url: str, update: PanelUpdate) -> None:
    """Return once the panel at `panel_url` has recorded `update` and answers with it."""
    body = msgspec.json.encode(update)
    try:
        async with aiohttp.request("PUT", panel_url, data=body, timeout=_TIMEOUT) as response:
            response.raise_for_status()
    except (aiohttp.ClientError, TimeoutError) as error:
        raise ConfigError(f"cannot update the panel at {panel_url}: {error!r}") from error
