"""The grammar of a `format` allows the valid values, or the model would have to write another."""

import itertools
import json
import re

import pytest

from hearthline.node.engines.schemas.json_formats import matches_format
from tests.support.schemas import get_grammar_pattern

VALID_VALUES = {
    "email": [
        *("sean.o'brien@acme.com", "bob@IBM.com", "a=b/c&d@xn--bcher-kva.xn--p1ai", "root@db01"),
        *('"a b"@acme.com', r'"a\"b"@acme.com', "a@[10.0.0.1]", "a@[IPv6:fe80::1]"),
    ],
    "hostname": ["db01", "web-1.us-east-1", "XN--bcher-kva.Example"],
    "ipv6": ["fe80::1ff:fe23:4567:890a", "2001:DB8::A1", "::ffff:10.0.0.1"],
    "duration": ["PT1H5S", "P1Y2D"],
    "date-time": ["2024-01-02T03:04:05.123456Z", "2016-12-31T23:59:60Z"],
    "time": ["03:04:05.5+02:00", "03:04:05.123456789Z"],
}


@pytest.mark.parametrize("name", VALID_VALUES)
def test_grammar_allows_valid_values(name):
    pattern = re.compile(get_grammar_pattern(name))
    for value in VALID_VALUES[name]:
        assert pattern.fullmatch(json.dumps(value)[1:-1]), value
        assert matches_format(name, value, has_pattern=False), value


@pytest.mark.parametrize(
    ("name", "parts", "max_count"),
    [
        ("email", "A1.-@'\"", 6),
        ("hostname", "aZ1.-_", 6),
        ("ipv4", ["1.1.", *"01256."], 6),
        ("ipv6", ["Fa0:", ":", "0", "1:1:1:", "1.2.3.4"], 7),
    ],
)
def test_grammar_agrees_with_the_check(name, parts, max_count):
    pattern = re.compile(get_grammar_pattern(name))
    for count in range(max_count + 1):
        for value in map("".join, itertools.product(parts, repeat=count)):
            is_allowed = bool(pattern.fullmatch(json.dumps(value)[1:-1]))
            assert is_allowed == matches_format(name, value, has_pattern=False), value
