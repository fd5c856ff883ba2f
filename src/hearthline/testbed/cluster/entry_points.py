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
from hearthline.process import run_until_signal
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


def run_service(serve: Callable[[_T], Coroutine[Any, Any, None]], argument: _T) -> None:
    run_until_signal(serve(argument))


async def serve_nodes(configs: Sequence[NodeConfig]) -> None:
    async with asyncio.TaskGroup() as group:
        for config in configs:
            group.create_task(serve_node(config))


async def serve_engines(configs: Sequence[FakeEngineConfig]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        for config in configs:
            await stack.enter_async_context(serve_engine(config))
        await asyncio.Event().wait()
