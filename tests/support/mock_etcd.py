"""A gRPC server of an independent library, in place of an etcd member."""

import contextlib
import socket
from types import SimpleNamespace

from grpclib.const import Cardinality, Handler
from grpclib.encoding.base import CodecBase
from grpclib.server import Server

from hearthline.store.etcd.codec import TRANSACT_PATH


class _BytesCodec(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message, message_type):
        return message

    def decode(self, data, message_type):
        return data


@contextlib.asynccontextmanager
async def serve_transactions(handler, ssl_context=None):
    """Yield the URL. `handler` gets a call with `message`, `port` and `transport`."""

    async def answer_call(stream):
        message, transport = await stream.recv_message(), stream.peer._transport
        call = SimpleNamespace(message=message, port=port, transport=transport)
        await stream.send_message(await handler(call))

    mapping = {TRANSACT_PATH: Handler(answer_call, Cardinality.UNARY_UNARY, bytes, bytes)}
    server = Server([SimpleNamespace(__mapping__=lambda: mapping)], codec=_BytesCodec())
    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    await server.start(sock=listener, ssl=ssl_context)
    try:
        yield f"{'https' if ssl_context else 'http'}://127.0.0.1:{port}"
    finally:
        server.close()
