"""The headers that the API extracts equal those that httptools reports."""

import random
from types import SimpleNamespace

import httptools
import pytest

from hearthline.router.api.messages import RequestHead

USED_NAMES = (b"authorization", b"content-length", b"transfer-encoding", b"idempotency-key")
NAMES = (*USED_NAMES, b"x-content-length", b"content-length-2", b"accept")
VALUES = (b"5", b"chunked", b"", b"content-length: 7", b"Bearer \xff a ")
INSERTIONS = (b"\r\n", b"\r\n ", b"\n", b"\r", b" ", b"\t", b":", b"\0", b"\x0c")


def test_head_agrees_with_httptools_on_mutated_input():
    rng, valid_count = random.Random(1), 0
    for _ in range(5000):
        lines = [
            rng.choice([bytes.upper, bytes.title])(name) + b": " + rng.choice(VALUES)
            for name in rng.choices(NAMES, k=rng.randrange(4))
        ]
        data = b"\r\n".join([b"POST /a?b HTTP/1.1", *lines])
        index = rng.randrange(len(data) + 1)
        data = data[:index] + rng.choice(INSERTIONS) + data[index:] + b"\r\n\r\n"
        data = data[: data.index(b"\r\n\r\n") + 4]
        pairs, target = [], bytearray()
        callbacks = SimpleNamespace(
            on_url=target.extend, on_header=lambda *pair, pairs=pairs: pairs.append(pair)
        )
        try:
            httptools.HttpRequestParser(callbacks).feed_data(data)
        except httptools.HttpParserError:
            with pytest.raises(httptools.HttpParserError):
                RequestHead(data)
            continue
        head, valid_count = RequestHead(data), valid_count + 1
        expected = {name.lower(): value for name, value in pairs if name.lower() in USED_NAMES}
        assert (head.method, head.target, head.headers) == (b"POST", target, expected), data
    assert valid_count > 300
