"""Headless Chromium, driven through its DevTools protocol."""

import asyncio
import contextlib
import itertools
import shutil
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp

from tests.support.cluster import fetch_json
from tests.support.operations import run_program
from tests.support.waiting import wait_until

CHROMIUM = shutil.which("chromium")

_FLAGS = (
    "--headless",
    "--no-sandbox",  # The sandbox does not start as root, or without user namespaces.
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--remote-debugging-port=0",
)


class Page:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.events: list[dict[str, Any]] = []
        self._socket = socket
        self._call_ids = itertools.count(1)

    async def call_method(self, method: str, **parameters: Any) -> dict[str, Any]:
        call_id = next(self._call_ids)
        await self._socket.send_json({"id": call_id, "method": method, "params": parameters})
        while (message := await self._socket.receive_json()).get("id") != call_id:
            self.events.append(message)
        return message.get("result", {})

    async def evaluate_script(self, expression: str) -> Any:
        reply = await self.call_method(
            "Runtime.evaluate", expression=expression, returnByValue=True
        )
        return reply.get("result", {}).get("value")

    async def wait_for_text(self, expected: str) -> None:
        """Wait until the page visibly shows `expected`."""
        for _ in range(600):
            if expected in (text := await self.evaluate_script("document.body.innerText") or ""):
                return
            await asyncio.sleep(0.05)
        raise AssertionError(f"the page does not show {expected!r}:\n{text}")

    def list_events(self, method: str) -> list[dict[str, Any]]:
        return [event["params"] for event in self.events if event.get("method") == method]


@contextlib.asynccontextmanager
async def open_page(directory: Path) -> AsyncIterator[Page]:
    command = [CHROMIUM, *_FLAGS, f"--user-data-dir={directory / 'profile'}", "about:blank"]
    port_path = directory / "profile" / "DevToolsActivePort"
    with run_program(command, directory / "chromium.log"):
        port = wait_until(lambda: port_path.exists() and port_path.read_text().split())[0]
        list_url = f"http://127.0.0.1:{port}/json/list"
        pages = wait_until(
            lambda: [item for item in fetch_json(list_url) if item["type"] == "page"]
        )
        async with (
            aiohttp.ClientSession() as session,
            session.ws_connect(pages[0]["webSocketDebuggerUrl"]) as socket,
        ):
            page = Page(socket)
            for domain in ("Network", "Runtime", "Log"):
                await page.call_method(f"{domain}.enable")
            yield page
