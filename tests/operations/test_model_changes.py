"""`model add` when its read of the catalogue fails or is out of date, and its log line."""

import logging
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from yarl import URL

from hearthline.cli import _admin
from hearthline.registry.changes import (
    Registry,
    SetModel,
    decode_change,
    describe_change,
    split_change,
)
from hearthline.registry.models import Canary, Model
from hearthline.router.admin import application
from hearthline.router.catalogue import ModelList
from tests.support.operations import invoke_command

MODEL = Model(canaries=(Canary("Greet me.", pattern="Hello"),))


@pytest.mark.parametrize("has_read_failed", [True, False])
def test_change_of_one_setting_keeps_the_others(tmp_path, monkeypatch, has_read_failed):
    registry = Registry(models={"m": MODEL})

    def call_router(client, url, path, reply_type, body=None):
        if body:
            return decode_change(msgspec.json.encode(body), URL(path).query).apply(registry, 0.0)
        if has_read_failed:
            raise _admin.UnavailableError("connection reset")
        return ModelList({"m": Model()}, has_entries=True)

    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: [_admin.MetroClient("a", ["url"], "")])
    arguments = "model", "add", "m", "--context-tokens", 8192, "--state-dir", tmp_path
    invoke_command(*arguments, exit_code=int(has_read_failed))
    expected = MODEL if has_read_failed else msgspec.structs.replace(MODEL, context_tokens=8192)
    assert registry.models["m"] == expected


@pytest.mark.parametrize("name", ["m", "other"])
def test_metro_without_entries_does_not_reset_another_metros_file(tmp_path, monkeypatch, name):
    registry = Registry()

    def call_router(client, url, path, reply_type, body=None):
        if body:
            return decode_change(msgspec.json.encode(body), URL(path).query).apply(registry, 0.0)
        has_file = client.name == "b"
        return ModelList({"m": MODEL if has_file else Model()}, has_entries=has_file)

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "ab"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command("model", "add", name, "--context-tokens", 8192, "--state-dir", tmp_path)
    assert registry.models["m"].canaries == MODEL.canaries
    assert registry.models[name].context_tokens == 8192


def test_first_entry_keeps_every_model_of_a_file_if_one_metro_fails(tmp_path, monkeypatch):
    registry, changes = Registry(), []

    def call_router(client, url, path, reply_type, body=None):
        has_file = client.name == "b"
        if not body:
            return ModelList(dict.fromkeys("mn", MODEL if has_file else Model()), has_file)
        if has_file:
            raise _admin.UnavailableError("the journal is unavailable")
        changes.append(decode_change(msgspec.json.encode(body), URL(path).query))
        return changes[-1].apply(registry, 0.0)

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "ab"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command("model", "add", "new", "--state-dir", tmp_path, exit_code=1)
    assert registry.models == {"m": MODEL, "n": MODEL, "new": Model()}
    (change,) = changes
    assert MODEL.canaries[0].prompt not in repr(describe_change(change))


@pytest.mark.parametrize("has_table", [False, True])
def test_first_entry_keeps_a_forwarded_model_without_homes(tmp_path, monkeypatch, has_table):
    registry = Registry()

    def call_router(client, url, path, reply_type, body=None):
        if body:
            return decode_change(msgspec.json.encode(body), URL(path).query).apply(registry, 0.0)
        if path == "/forwarding":
            return Mock(table=Mock() if has_table else None)
        return ModelList({"m": MODEL}, True) if client.name == "b" else ModelList({}, False)

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "ab"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command("model", "add", "new", "--state-dir", tmp_path)
    assert registry.models.get("m") == (MODEL if has_table else None)


@pytest.mark.parametrize(
    ("catalogued_names", "arguments", "is_applied"),
    [
        ("", ("add", "new", "--replace"), False),
        ("", ("remove", "m"), False),
        ("m", ("add", "new"), False),
        ("m", ("add", "new", "--replace"), True),
        ("m", ("add", "m"), True),
        ("m", ("remove", "m"), True),
    ],
)
def test_unreachable_metro_keeps_its_claims_and_its_file(
    tmp_path, monkeypatch, catalogued_names, arguments, is_applied
):
    changes = []

    def call_router(client, url, path, reply_type, body=None):
        if client.name == "b":
            raise _admin.UnavailableError("connection refused")
        if body:
            return changes.append(body)
        if path == "/registry":
            return Registry(models=dict.fromkeys(catalogued_names, MODEL))
        return ModelList({"m": MODEL}, has_entries=True)

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "ab"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command("model", *arguments, "--state-dir", tmp_path, exit_code=1)
    assert bool(changes) == is_applied


def test_copy_does_not_override_a_file_with_other_settings(tmp_path, monkeypatch):
    changes = []

    def call_router(client, url, path, reply_type, body=None):
        if body:
            return changes.append(body)
        return ModelList({"m": MODEL if client.name == "b" else Model()}, client.name != "c")

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "abc"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command("model", "add", "new", "--state-dir", tmp_path, exit_code=1)
    assert not changes


def test_refused_copy_names_every_model_that_a_new_file_must_list(tmp_path, monkeypatch):
    lists = {
        "a": ModelList({"m": Model()}, has_entries=True),
        "b": ModelList({"m": MODEL}, has_entries=True),
        "c": ModelList({"m": Model(), "claimed": Model()}, has_entries=False),
    }
    metros = [_admin.MetroClient(metro, ["url"], "") for metro in lists]
    monkeypatch.setattr(_admin.MetroClient, "call_router", lambda client, *_: lists[client.name])
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    result = invoke_command("model", "add", "new", "--state-dir", tmp_path, exit_code=1)
    assert "['claimed', 'm', 'new']" in result.output


def test_change_without_copies_has_only_the_body_fields_of_release_0_7_0():
    body, _ = split_change(SetModel("m", MODEL))
    assert body.keys() == {"type", "name", "model", "claimed_names"}


def test_change_in_one_metro_keeps_the_settings_of_that_metros_file(tmp_path, monkeypatch):
    registry = Registry()

    def call_router(client, url, path, reply_type, body=None):
        if body:
            return decode_change(msgspec.json.encode(body), URL(path).query).apply(registry, 0.0)
        return ModelList({"m": MODEL if client.name == "b" else Model()}, has_entries=True)

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "ab"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command(
        "model", "add", "m", "--metro", "b", "--context-tokens", 8192, "--state-dir", tmp_path
    )
    assert registry.models["m"] == msgspec.structs.replace(MODEL, context_tokens=8192)


def test_first_entry_keeps_the_claims_of_a_metro_that_is_not_addressed(tmp_path, monkeypatch):
    registry = Registry()

    def call_router(client, url, path, reply_type, body=None):
        if body:
            return decode_change(msgspec.json.encode(body), URL(path).query).apply(registry, 0.0)
        return ModelList({f"model-{client.name}": Model()}, has_entries=False)

    metros = [_admin.MetroClient(metro, ["url"], "") for metro in "ab"]
    monkeypatch.setattr(_admin.MetroClient, "call_router", call_router)
    monkeypatch.setattr(_admin, "_load_cluster", lambda _: metros)
    invoke_command("model", "add", "m", "--metro", "a", "--state-dir", tmp_path)
    assert registry.models.keys() == {"m", "model-a", "model-b"}


async def test_starting_router_does_not_list_its_homes_claims():
    router = Mock(registry=AsyncMock(), readiness=Mock(is_starting=True))
    router.catalogue = Mock(has_entries=False, list_models=lambda: ModelList({}, False))
    with pytest.raises(web.HTTPServiceUnavailable):
        await application._Endpoints._get_models(Mock(_router=router), Mock())


async def test_log_of_a_registry_change_holds_no_canary(monkeypatch, caplog):
    monkeypatch.setattr(application, "check_change_scope", Mock())
    monkeypatch.setattr(application, "_describe_caller", lambda request: {})
    change = SetModel("m", Model(canaries=(Canary("CANARY PROMPT", ("CANARY ANSWER",)),)))
    request = Mock(query={}, read=AsyncMock(return_value=msgspec.json.encode(change)))
    handler = Mock(_router=Mock(registry=AsyncMock()))
    handler._router.revocation_writer = AsyncMock()
    with caplog.at_level(logging.INFO):
        await application._Endpoints._change_registry(handler, request)
    assert "CANARY" not in repr(list(map(vars, caplog.records)))
