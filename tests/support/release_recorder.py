"""Creates one of each kind of stored data in a running cluster of any release."""

import base64
import contextlib
import hashlib
import http.server
import json
import random
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import openai
import psutil

from tests.support.operations import call_url
from tests.support.release_data import USAGE_FILE, LocalCluster

CREDENTIALS = {
    "api_keys": ["test-only-key-of-tenant-1", "test-only-key-of-tenant-2"],
    "admin_token": "test-only-admin-token-of-the-migration-tests",
}


def create_state_directory(directory: Path) -> None:
    """Have `hearthline up` use `CREDENTIALS` in place of random ones."""
    directory.mkdir()
    (directory / "state.json").write_text(json.dumps(CREDENTIALS))


class Recorder:
    def __init__(self, cluster: LocalCluster, release: str) -> None:
        self.cluster, self.release, self.has_format_2 = cluster, release, release != "0.6.0"
        self.questions = {"api_keys": [], "requests": {}, "follow_ups": []}

    def change_registry(self) -> None:
        run_command = self.cluster.run_command
        run_command("tenant", "create", "acme", "--weight", 2, "--requests-per-s", 50)
        run_command("tenant", "create", "rotated")
        for command, tenant, name in [
            ("create", "acme", "valid"),
            ("create", "acme", "revoked"),
            ("create", "rotated", "before-rotation"),
            ("rotate", "rotated", "after-rotation"),
        ]:
            self.questions["api_keys"].append(key := f"test-only-key-{name}")
            run_command("key", command, tenant, "--key-hash", hash_key(key))
        # The routers' files have the second key, and must not bring it back.
        for key in "test-only-key-revoked", CREDENTIALS["api_keys"][1]:
            run_command("key", "revoke", hash_key(key)[:12])
        self.questions["api_keys"] += CREDENTIALS["api_keys"]
        run_command("home", "drain", "local-node-2")
        run_command("home", "token", "test-home-revoked", "--metro", "local")
        run_command("home", "revoke", "test-home-revoked", "--force")
        if self.has_format_2:
            options = "--context-tokens", 8000, "--allow-field", "fake_*"
            run_command("model", "add", self.cluster.model, *options)
            run_command("forwarding", "set", "local=3", "--tenant", "acme=local")
            self.questions["has_forwarding"] = True
        if self.release not in ("0.6.0", "0.7.0"):  # Their `up` cannot start with a paused home.
            config_path = self.cluster.directory / "local-node-1" / "node.toml"
            pause = *self.cluster.program, "node", "pause", "--config", config_path
            subprocess.run(pause, check=True)

    def send_request(self, name, path, *, is_keyed=False, router_index=0, token_count=8, **body):
        """Return the reply, which for `stream=True` is an open stream."""
        text = {"messages": [{"role": "user", "content": f"Hello, {name}."}]}
        defaults = {"input": f"Hello, {name}."} if path == "/responses" else text
        body = {"model": self.cluster.model, **defaults, "fake_output_tokens": token_count, **body}
        request = self.questions["requests"][name] = {"path": path}
        if is_keyed:
            request |= {"key": f"key-of-{name}", "body": body}
        base_url = f"{self.cluster.routers[router_index]['url']}/v1"
        reply = self.cluster.client.with_options(base_url=base_url).post(
            path,
            cast_to=object,
            body=body,
            options={"headers": {"Idempotency-Key": request["key"]} if is_keyed else {}},
            stream=body.get("stream", False),
            stream_cls=openai.Stream[object],
        )
        is_stream = isinstance(reply, openai.Stream)
        request["id"] = reply.response.headers["x-request-id"] if is_stream else reply["id"]
        return reply

    def get_id(self, name: str) -> str:
        return self.questions["requests"][name]["id"]

    def finish_requests(self, age: str) -> None:
        """Send one request of each kind that ends by itself."""
        send, client = self.send_request, self.cluster.client
        chat, responses = "/chat/completions", "/responses"
        with send(f"{age} closed stream", chat, stream=True, token_count=60) as stream:
            read_chunks(stream, 2)
        with send(f"{age} cancelled stream", chat, stream=True, token_count=2000) as stream:
            read_chunks(stream, 3)
            client.post(f"{chat}/{self.get_id(f'{age} cancelled stream')}/cancel", cast_to=object)
            with contextlib.suppress(openai.APIError):
                list(stream)
        send(f"{age} unfetched background", responses, background=True)
        if self.has_format_2:
            name = f"{age} undelivered unstored"
            with send(name, chat, stream=True, store=False, token_count=60) as stream:
                read_chunks(stream, 2)
            send(f"{age} unstored", chat, store=False, is_keyed=True)
        time.sleep(1.5)  # The closed streams' requests complete.
        send(f"{age} chat", chat, is_keyed=True)
        list(send(f"{age} stream", chat, stream=True))
        send(f"{age} response", responses, is_keyed=True)
        client.responses.delete(send(f"{age} deleted", responses, is_keyed=True)["id"])

    def send_large_input(self) -> None:
        """An outcome of over 16 KiB is never packed."""
        if self.has_format_2:
            noise = base64.b64encode(random.Random(0).randbytes(17_000)).decode()
            self.send_request("large", "/responses", input=noise)

    def hold_conversation(self, turns: range) -> None:
        for turn in turns if self.has_format_2 else ():
            previous = {"previous_response_id": self.get_id(f"turn {turn - 1}")} if turn else {}
            self.send_request(f"turn {turn}", "/responses", **previous)
            self.questions["follow_ups"].append(f"turn {turn}")

    def crash_router(self) -> None:
        """Leave a completion that no client has, and a failure whose bill is open."""
        options = {"stream": True, "router_index": 1}
        with (
            self.send_request("adopted", "/chat/completions", token_count=300, **options) as first,
            self.send_request("adopted and cancelled", "/responses", token_count=3000, **options),
        ):
            read_chunks(first, 3)
            psutil.Process(self.cluster.routers[1]["pid"]).kill()
        time.sleep(6)
        self.cluster.client.responses.cancel(self.get_id("adopted and cancelled"))

    def start_unfinished_requests(self) -> None:
        options = {"background": True, "token_count": 200}
        self.send_request("unfinished background", "/responses", is_keyed=True, **options)
        if self.has_format_2:
            self.send_request("unfinished flex", "/responses", service_tier="flex", **options)
        for name, request in self.questions["requests"].items():
            if name.startswith("unfinished"):
                request["is_unfinished"] = True

    def export_without_acknowledgement(self) -> None:
        """Export through a proxy that refuses the acknowledgement."""
        description, target_url = self.cluster.description, self.cluster.routers[0]["admin_url"]

        class Proxy(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                status, text = call_url(target_url + self.path, description["admin_token"])
                self.send_response(status)
                self.end_headers()
                self.wfile.write(text.encode())

        with (
            http.server.HTTPServer(("127.0.0.1", 0), Proxy) as server,
            tempfile.TemporaryDirectory() as directory,
        ):
            threading.Thread(target=server.serve_forever, daemon=True).start()
            router = self.cluster.routers[0] | {
                "admin_url": f"http://127.0.0.1:{server.server_port}"
            }
            Path(directory, "cluster.json").write_text(
                json.dumps(description | {"routers": [router]})
            )
            path = self.cluster.directory / USAGE_FILE
            self.cluster.run_command(
                "usage", "export", path, state_directory=directory, exit_code=1
            )
            server.shutdown()


def hash_key(key: str) -> str:
    return hashlib.sha256(key.encode()).hexdigest()


def read_chunks(stream: openai.Stream, count: int) -> None:
    for _ in range(count):
        next(stream)
