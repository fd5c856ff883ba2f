"""Only the router that has recorded a delivery can repeat its erasure after a restore."""

from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_restored_texts import restore_erased_texts
from tests.support.journal_simulation import replace_machine


@expect_failure("K478: a delivery is in the log of one router")
def test_erasure_of_unstored_text_outlasts_the_loss_of_its_router(monkeypatch):
    results, _ = restore_erased_texts(monkeypatch, replace_machine)
    assert results == ["request_deleted", "request_deleted", "completed"]
