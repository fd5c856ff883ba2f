import pytest

from hearthline.protocol.request_ids import RequestOrigin, format_request_id, parse_request_id

REQUEST_ID = format_request_id("new_york-2", 1_800_000_000.25, bytes(range(16)), "acme")


def test_id_names_its_metro_and_creation_time():
    assert parse_request_id(REQUEST_ID, "acme") == RequestOrigin("new_york-2", 1_800_000_000.25)


def test_id_does_not_parse_for_another_tenant():
    assert parse_request_id(REQUEST_ID, "globex") is None


@pytest.mark.parametrize("text", ["", "req_", REQUEST_ID[:-1], REQUEST_ID + "\n", "é" * 80])
def test_malformed_id_does_not_parse(text):
    assert parse_request_id(text, "acme") is None
