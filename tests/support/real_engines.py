"""Real engines on a CPU, which scripts/test-engines installs, and recordings of their replies."""

import asyncio
import collections
import contextlib
import json
import lzma
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.adapters import create_adapter
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.generic import DEFAULT_CACHE
from hearthline.protocol.control_tokens import list_control_tokens
from hearthline.runtime import Runtime
from tests.support.node import build_engine_config
from tests.support.waiting import wait_until

ENGINES_DIRECTORY = Path(__file__).parents[1] / "engines"
TEMPLATE_PATH = ENGINES_DIRECTORY / "chat_template.jinja"
HAS_REAL_ENGINES = "HEARTHLINE_MODELS" in os.environ
START_TIMEOUT_S = 300
_MAX_ANSWER_LENGTH = 30_000
_MAX_VOCABULARY_LENGTH = 500_000
_ARGUMENTS = {
    "llama-server": ("--threads", "2", "--chat-template-file", str(TEMPLATE_PATH)),
    "vllm": ("--chat-template", str(TEMPLATE_PATH), "--enable-auto-tool-choice"),
    "ollama": (),
}
_VLLM_PARSERS = {
    "smollm": ("--tool-call-parser", "hermes"),
    "markers": ("--tool-call-parser", "qwen3_coder"),
    "channels": ("--tool-call-parser", "hermes"),
    "reasoner": ("--tool-call-parser", "hermes", "--reasoning-parser", "qwen3"),
}
"""An owner may have chosen any parser, and none may change an answer."""

requires_real_engines = pytest.mark.skipif(not HAS_REAL_ENGINES, reason="run scripts/test-engines")


def get_model_path(kind, model="smollm"):
    path = Path(os.environ["HEARTHLINE_MODELS"]).absolute() / model.replace("reasoner", "markers")
    return path if kind == "vllm" else path.with_suffix(".gguf")


def list_engine_arguments(kind, model="smollm"):
    if kind == "llama-server" and model == "markers":
        return (*_ARGUMENTS[kind], "--mmproj", str(get_model_path(kind, "projector")))
    return _ARGUMENTS[kind] + (_VLLM_PARSERS[model] if kind == "vllm" else ())


def get_extra_fields(kind):
    return {"options": {"num_thread": 2}} if kind == "ollama" else {}


@contextlib.contextmanager
def start_engine(kind, model, directory, cache=DEFAULT_CACHE, extra_arguments=()):
    """Run the command of a managed engine, and yield its URL once it can generate."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    settings = {"url": url, "slots": 2, "context_tokens": 4096}
    settings |= {"model_path": get_model_path(kind, model), "pid_path": None}
    arguments = list_engine_arguments(kind, model) + extra_arguments
    adapter = create_adapter(build_engine_config(kind=kind, arguments=arguments, **settings))
    command = adapter.build_command(cache)

    def is_ready():
        assert process.poll() is None, f"{kind} has exited; see {log.name}"
        with contextlib.suppress(OSError, ValueError):
            return asyncio.run(adapter.fetch_limits())
        return False

    with (directory / "engine.log").open("w") as log:
        process = subprocess.Popen(
            [*command.arguments, *arguments],
            env=os.environ | {"HOME": str(directory)} | command.environment,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        wait_until(is_ready, START_TIMEOUT_S)
        yield url
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Recordings:
    """An engine's replies to each test, in their order for each path."""

    def __init__(self, kind, model):
        self.kind, self.engine_url = kind, None
        """With `engine_url`, the replies come from that engine, and replace the recorded ones."""
        self._path = ENGINES_DIRECTORY / "recordings" / f"{kind}-{model}.json.xz"
        self._tests = (
            json.loads(lzma.decompress(self._path.read_bytes())) if self._path.exists() else {}
        )

    def save(self):
        self._path.write_bytes(lzma.compress(json.dumps(self._tests, sort_keys=True).encode()))

    @contextlib.asynccontextmanager
    async def open_engine(self, test_name, template_variables):
        """Yield an inspected `HttpEngine`. Each rendered chat gets `template_variables`."""
        if self.engine_url:
            self._tests[test_name] = collections.defaultdict(list)
        replies, counts = self._tests[test_name], collections.Counter()

        async def handle_request(request):
            if self.engine_url:
                body = await request.json() if request.body_exists else None
                if body and "messages" in body and self.kind != "ollama":
                    body["chat_template_kwargs"] = (
                        body.get("chat_template_kwargs", {}) | template_variables
                    )
                async with session.request(request.method, request.path, json=body) as response:
                    replies[request.path].append((response.status, await _read_reply(response)))
            status, text = replies[request.path][counts[request.path]]
            counts[request.path] += 1
            return web.Response(status=status, text=text)

        server = web.Server(handle_request)
        async with (
            aiohttp.ClientSession(self.engine_url, headers={"Connection": "close"}) as session,
            await asyncio.get_running_loop().create_server(server, "127.0.0.1", 0) as listener,
        ):
            url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
            settings = {"url": url, "context_tokens": 4096}
            settings["extra_request_fields"] = get_extra_fields(self.kind)
            engine = HttpEngine(
                build_engine_config(kind=self.kind, **settings), EngineRecord(), Runtime()
            )
            await engine.health.adapter.fetch_limits()
            yield engine
            await server.shutdown()


async def _read_reply(response):
    """Leave out what the agent does not read: most metrics and tokens, and local paths."""
    text = await response.text()
    if response.url.path == "/metrics":
        return "".join(line for line in text.splitlines(True) if "cache_config_info" in line)
    if response.url.path == "/detokenize" and len(text) > _MAX_ANSWER_LENGTH:
        ((key, vocabulary),) = json.loads(text).items()
        lines = ["token"] * bool(vocabulary.strip()) + list_control_tokens(vocabulary)
        return json.dumps({key: "\n".join(lines)})
    if response.url.path == "/api/show" and len(text) > _MAX_VOCABULARY_LENGTH:
        model = json.loads(text)["model_info"]
        keys = "tokenizer.ggml.tokens", "tokenizer.ggml.token_type"
        return json.dumps({"model_info": {key: model[key][:64] for key in keys}})
    return re.sub(r"/[\w./-]+/(smollm|markers|sha256)", r"/\1", text)
