"""Large transfers of some tenants between two routers, beside another tenant's streams."""

import base64
import contextlib
import random
import socket
import socketserver
import struct
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import openai
from msgspec.structs import replace

from hearthline.protocol.addresses import split_address
from hearthline.testbed.scenario import Metro
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    build_response_request,
    join_text,
)

STREAM_COUNT, TOKEN_COUNT, TURN_COUNT = 20, 600, 100
BYTES_PER_S = 25e6


def build_image_url(side=474):
    """Return a PNG of noise, of about 900 KB. A home refuses an image whose size it cannot read."""

    def encode_chunk(content):
        return (
            struct.pack(">I", len(content) - 4) + content + struct.pack(">I", zlib.crc32(content))
        )

    rng = random.Random(0)
    rows = b"".join(b"\0" + rng.randbytes(3 * side) for _ in range(side))
    header = struct.pack(">IIBBBBB", side, side, 8, 2, 0, 0, 0)
    chunks = map(encode_chunk, (b"IHDR" + header, b"IDAT" + zlib.compress(rows), b"IEND"))
    image = b"\x89PNG\r\n\x1a\n" + b"".join(chunks)
    return f"data:image/png;base64,{base64.b64encode(image).decode()}"


@contextlib.contextmanager
def run_slow_proxy(get_target_address):
    """Yield a proxy that passes `BYTES_PER_S` in each direction of a connection."""
    proxy = SimpleNamespace(byte_count=0, closed_count=0)

    def copy_data(source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(64 << 10):
                destination.sendall(data)
                proxy.byte_count += len(data)
                time.sleep(len(data) / BYTES_PER_S)
        proxy.closed_count += 1
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with (
                contextlib.suppress(OSError),
                socket.create_connection(get_target_address()) as target,
            ):
                threading.Thread(target=copy_data, args=(target, self.request), daemon=True).start()
                copy_data(self.request, target)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            proxy.address = "{}:{}".format(*server.server_address)
            yield proxy
        finally:
            server.shutdown()


def test_burst_of_turns_about_a_large_image_cuts_no_other_stream(tmp_path):
    metros = Metro("entry", nodes=0, routers=1), Metro("east", nodes=4, routers=1)
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    link_addresses = []

    def use_proxy(member_id, config):
        if member_id == "east-router-0":
            link_addresses.append(split_address(config.link_address))
            return replace(config, advertised_link_address=proxy.address)
        if member_id == "entry-router-0":
            (east,) = config.metros
            return replace(config, metros=(replace(east, link_addresses=(proxy.address,)),))
        return config

    with (
        run_slow_proxy(lambda: link_addresses[0]) as proxy,
        start_cluster(
            tmp_path, scenario=scenario, adjust_config=use_proxy, tenant_count=4
        ) as cluster,
        cluster.create_client() as client,
        ThreadPoolExecutor(STREAM_COUNT + TURN_COUNT) as threads,
    ):
        content = [{"type": "input_image", "image_url": build_image_url()}]
        request = build_response_request() | {"input": [{"role": "user", "content": content}]}
        others = [client.with_options(api_key=key) for key in cluster.description.api_keys[1:]]
        parents = [(other, other.responses.create(**request).id) for other in others]

        def send_turn(index):
            other, parent_id = parents[index % len(parents)]
            with contextlib.suppress(openai.RateLimitError, openai.InternalServerError):
                other.responses.create(**build_response_request(previous_response_id=parent_id))

        def fetch_parent(index):
            """Turns share one read of their parent, so only this gets 100 large replies."""
            other, parent_id = parents[index % len(parents)]
            with contextlib.suppress(openai.RateLimitError, openai.InternalServerError):
                other.responses.retrieve(parent_id)

        request = build_chat_request(TOKEN_COUNT, stream=True)
        streams = [client.chat.completions.create(**request) for _ in range(STREAM_COUNT)]
        texts = [threads.submit(join_text, stream) for stream in streams]
        closed_count, byte_count = proxy.closed_count, proxy.byte_count
        list(threads.map(send_turn, range(TURN_COUNT)))
        list(threads.map(fetch_parent, range(TURN_COUNT)))
        for text in texts:
            assert_single_run(text.result(), TOKEN_COUNT)
        assert proxy.closed_count == closed_count
        assert proxy.byte_count - byte_count > 50e6
