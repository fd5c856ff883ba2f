"""The splitting and validation of an input file, and the encoding of results."""

import codecs
import json
import random

import pytest

from hearthline.router.batches import lines as lines_module
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.lines import MAX_LINE_BYTES, InputValidator, LineSplitter, parse_line
from hearthline.router.batches.results import LineResponse, ResultBuffer
from tests.support.batches import CHAT_PATH, build_line, encode_lines


def validate_content(content, part_bytes=1 << 20):
    validator, splitter = InputValidator(CHAT_PATH), LineSplitter()
    for offset in range(0, len(content), part_bytes):
        part, is_last = content[offset : offset + part_bytes], offset + part_bytes >= len(content)
        if not all(map(validator.check_line, splitter.split_lines(part, is_last=is_last))):
            break
    return validator


@pytest.mark.parametrize("seed", range(20))
def test_blocks_give_each_line_with_its_number(seed):
    rng, content, expected = random.Random(seed), b"", []
    for index in range(rng.randint(1, 300)):
        content += rng.choice(
            (b"", b"", b"\n", b" \t\r\n", codecs.BOM_UTF8, codecs.BOM_UTF8 + b"\n")
        )
        expected.append((content.count(b"\n") + 1, f"line-{index}"))
        content += json.dumps(build_line(index)).encode() + rng.choice((b"\n", b"\r\n"))
    content = rng.choice((content, content.rstrip(), content + b"\n\n"))
    validator = validate_content(content, rng.choice((1, 2, 7, 1000)))
    assert (validator.errors, validator.line_count) == ([], len(expected))
    observed = []
    for block in validator.blocks:
        assert block.first_index == len(observed)
        data = content[block.start_offset : block.end_offset]
        for line in LineSplitter(block.first_line_number).split_lines(data, is_last=True):
            observed.append((line.number, parse_line(line.data).custom_id))
    assert observed == expected


@pytest.mark.parametrize(
    ("data", "code", "param"),
    [
        (b"[]", "invalid_json_line", None),
        (b'{"custom_id": "\xe9"}', "invalid_json_line", None),
        (b'{"body":' + b"[" * 100_000, "invalid_json_line", None),
        (b"x" * (2 * MAX_LINE_BYTES), "request_too_large", None),
        ({"custom_id": 7}, "invalid_request", "custom_id"),
        ({"custom_id": "line-0"}, "duplicate_custom_id", "custom_id"),
        ({"method": "GET"}, "invalid_request", "method"),
        ({"url": "/v1/responses"}, "invalid_url", "url"),
        ({"body": "text"}, "invalid_request", "body"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_invalid_line_is_reported_with_its_number(data, code, param):
    data = data if isinstance(data, bytes) else encode_lines([build_line(1) | data])
    (error,) = validate_content(encode_lines([build_line(0)]) + b"\n" + data).errors
    assert (error.line, error.code, error.param) == (3, code, param)


def test_body_may_have_an_unpaired_surrogate_as_in_a_direct_call():
    line = build_line(0, messages=[{"role": "user", "content": "cut \ud83d"}])
    assert not validate_content(encode_lines([line])).errors


def test_utf_16_is_named():
    (error,) = validate_content(encode_lines([build_line(0)]).decode().encode("utf-16")).errors
    assert "UTF-16" in error.message


def test_line_count_is_limited(monkeypatch):
    monkeypatch.setattr(lines_module, "MAX_LINE_COUNT", 3)
    assert not validate_content(encode_lines(map(build_line, range(3)))).errors
    (error,) = validate_content(encode_lines(map(build_line, range(5)))).errors
    assert (error.line, error.code) == (4, "too_many_requests")


def test_result_is_one_line_for_every_reader():
    text, results = "a\u2028b\u2029c\x85d\ne…", ResultBuffer("key")
    body = json.dumps({"text": text}, ensure_ascii=False, indent=1).encode()
    results.add_result(0, 1, text, LineResponse(200, "id", body, b"{}"))
    (row,) = map(json.loads, results.lines[FileKind.OUTPUT][0].decode().splitlines())
    assert row["custom_id"] == row["response"]["body"]["text"] == text
