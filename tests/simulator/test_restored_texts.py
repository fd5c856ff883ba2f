"""A restore drops all `store: false` text, because it can lose the delivery that erased it."""

import pytest

from tests.support.journal_simulation import replace_machine
from tests.support.simulation.restores import restore_erased_texts


@pytest.mark.parametrize("disturb_router", [lambda simulated: None, replace_machine])
def test_restore_returns_no_unstored_text(monkeypatch, disturb_router):
    results, text_keys = restore_erased_texts(monkeypatch, disturb_router)
    assert (results, text_keys) == (["request_deleted"] * 3, [])
