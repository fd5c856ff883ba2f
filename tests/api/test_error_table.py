"""The retry advice of each error is that of the table in docs/api.md."""

import re
from pathlib import Path

from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.api.errors import build_error_headers

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "api.md"


def test_every_error_is_documented_and_retried_as_documented():
    rows = re.findall(r"^\| (\d{3}) \| (.+?) \|( yes \|)?", MANUAL_PATH.read_text(), re.MULTILINE)
    expected = {
        (int(status), code): "true" if is_transient else "false"
        for status, codes, is_transient in rows
        for code in re.findall(r"`(\w+)`", codes)
    }
    defined = {(f.status, f.code) for f in vars(failures).values() if isinstance(f, Failure)}
    assert defined <= expected.keys()
    assert expected == {
        error: build_error_headers(Failure(*error, ""))["x-should-retry"] for error in expected
    }
