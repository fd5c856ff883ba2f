"""The retry advice of each error is that of `ErrorCode` in the OpenAPI description."""

from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.api.errors import build_error_headers
from tests.support.openapi import load_description


def test_every_error_is_documented_and_retried_as_documented():
    expected = {
        (status, code["const"]): "true" if code.get("x-transient") else "false"
        for code in load_description("public")["components"]["schemas"]["ErrorCode"]["oneOf"]
        for status in code["x-statuses"]
    }
    defined = {(f.status, f.code) for f in vars(failures).values() if isinstance(f, Failure)}
    assert defined <= expected.keys()
    assert expected == {
        error: build_error_headers(Failure(*error, ""))["x-should-retry"] for error in expected
    }
