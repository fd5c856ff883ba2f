"""`hearthline registry restore` against a router that is reduced to its answers."""

from types import SimpleNamespace

import pytest

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError
from hearthline.cli.registry import restore_entries
from hearthline.registry.entries import Position
from hearthline.router.admin.schema import LogHead, LostChanges, MirrorRange


@pytest.mark.parametrize("is_repairable", [False, True])
def test_restore_repairs_the_mirrors_if_all_are_of_another_log(is_repairable, monkeypatch):
    """K1801."""
    paths = []

    def call_router(url, path, *_):
        paths.append(path)
        if path == "/log-mirror" and not (is_repairable and "/log-mirror/position" in paths):
            raise AdminError("a router's mirror differs")
        answers = {"/log-mirror": MirrorRange(0), "/registry/head": LogHead(Position(), 0.0)}
        return answers.get(path, LostChanges([]))

    metros = [SimpleNamespace(name="east", admin_urls=["url"], call_router=call_router)]
    monkeypatch.setattr(_admin, "list_all_metros", lambda: metros)
    if is_repairable:
        restore_entries.callback.__wrapped__(metros)
    else:
        with pytest.raises(AdminError, match="no router has a complete mirror"):
            restore_entries.callback.__wrapped__(metros)


def test_restore_for_one_metro_uses_the_fleets_longest_mirror(monkeypatch):
    """K2234."""
    restored_counts = []

    def create_metro(entry_count):
        def call_router(url, path, _, body=None):
            if path == "/log-mirror":
                restored_counts.extend([body.end_number] if body else [])
                return MirrorRange(0 if body else entry_count)
            return LogHead(Position(), 0.0) if path == "/registry/head" else LostChanges([])

        return SimpleNamespace(name="metro", admin_urls=["url"], call_router=call_router)

    metros = [create_metro(3), create_metro(5)]
    monkeypatch.setattr(_admin, "list_all_metros", lambda: metros)
    restore_entries.callback.__wrapped__(metros[:1])
    assert restored_counts == [5]
