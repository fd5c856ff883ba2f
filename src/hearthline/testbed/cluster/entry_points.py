"""The main functions of the processes that the fork server starts."""

import asyncio
import contextlib
import os
import runpy
import sys
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from hearthline.node.config import NodeConfig
from hearthline.node.main import serve_node
from hearthline.process import run_process, watch_stop_signals
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.server import serve_engine
from hearthline.testbed.links import Endpoint

_T = TypeVar("_T")

PRELOADED_MODULES = (__name__, "hearthline.cli.node", "hearthline.cli.fake_engine")
HEARTHLINE_COMMAND = (sys.executable, "-P", "-m", "hearthline")


def run_in_endpoint(endpoint: Endpoint, main: Callable[[], object]) -> None:
    endpoint.enter_namespace()
    main()


def execute_program(arguments: Sequence[str]) -> None:
    os.execvp(arguments[0], list(arguments))


def run_subcommand(*arguments: str) -> None:
    """Run `hearthline` with `arguments` on the modules that the fork server has imported."""
    sys.argv = ["hearthline", *arguments]
    runpy.run_module("hearthline", run_name="__main__")


def run_until_signal(main: Callable[..., Coroutine[Any, Any, _T]], *arguments: object) -> _T | None:
    """Return the result of `main`, or cancel it on a stop signal and return None."""

    async def cancel_on_signal() -> _T | None:
        stop_signals = watch_stop_signals()
        task = asyncio.create_task(main(*arguments))
        signal_task = asyncio.create_task(stop_signals.get())
        signal_task.add_done_callback(lambda _: task.cancel())
        await asyncio.wait([task])
        return None if task.cancelled() else task.result()

    return run_process(cancel_on_signal())


async def serve_nodes(configs: Sequence[NodeConfig]) -> None:
    async with asyncio.TaskGroup() as group:
        for config in configs:
            group.create_task(serve_node(config))


async def serve_engines(configs: Sequence[FakeEngineConfig]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        for config in configs:
            await stack.enter_async_context(serve_engine(config))
        await asyncio.Event().wait()
