"""`hearthline registry restore` against a router that is reduced to its answers."""

from types import SimpleNamespace

import pytest

from hearthline.cli._admin import AdminError
from hearthline.cli.registry import restore_entries
from hearthline.registry.entries import Position
from hearthline.router.admin.schema import LogHead, LostChanges, MirrorRange


@pytest.mark.parametrize("is_repairable", [False, True])
def test_restore_repairs_the_mirrors_if_all_are_of_another_log(is_repairable):
    """K1801."""
    paths = []

    def call_router(url, path, *_):
        paths.append(path)
        if path == "/log-mirror" and not (is_repairable and "/log-mirror/position" in paths):
            raise AdminError("a router's mirror differs")
        answers = {"/log-mirror": MirrorRange(0), "/registry/head": LogHead(Position(), 0.0)}
        return answers.get(path, LostChanges([]))

    metros = [SimpleNamespace(name="east", admin_urls=["url"], call_router=call_router)]
    if is_repairable:
        restore_entries.callback.__wrapped__(metros)
    else:
        with pytest.raises(AdminError, match="no router has a complete mirror"):
            restore_entries.callback.__wrapped__(metros)
