"""Each operation keeps its promises with each fault at each of its calls."""

import os

import pytest

from tests.support.expected_failures import expect_failure
from tests.support.sweep import archive, batches, conversations, money, registry
from tests.support.sweep.faults import Fault
from tests.support.sweep.runner import list_faults, run_operation, sweep_operation

STRIDE = int(os.environ.get("SWEEP_STRIDE", 3))
"""Each fault is applied to every `STRIDE`-th call. 1 gives the whole sweep."""

OPERATIONS = [
    conversations.CreateConversation,
    conversations.CreateTurn,
    conversations.CreateKeyedStream,
    conversations.CreateBackgroundTurn,
    conversations.RepeatKeyedTurn,
    conversations.CancelTurn,
    conversations.ReadCompletedTurn,
    conversations.UpdateMetadata,
    conversations.AddItem,
    conversations.AddKeyedItem,
    conversations.RepeatKeyedAddition,
    conversations.DeleteResponse,
    conversations.DeleteItem,
    conversations.DeleteConversation,
    conversations.DeleteRunningTurns,
    conversations.CreateLargeTurn,
    conversations.DeleteLargeResponse,
    conversations.DeleteLargeItem,
    conversations.ContinueChain,
    conversations.DeleteChainTurn,
    money.BillAnswer,
    money.BillBackgroundAnswer,
    money.BillResumedStream,
    money.ReadCosts,
    money.PayAvailability,
    money.BillLateFetch,
    money.ReachSpendLimit,
    batches.UploadFile,
    batches.DownloadFile,
    batches.DeleteFile,
    batches.ExpireFile,
    batches.RunRemoteBatch,
    batches.CancelBatch,
    batches.ExpireBatch,
    batches.RunBatch,
    archive.ArchiveResponses,
    archive.EraseResponse,
    archive.ExpireResponses,
    archive.RepairIndex,
    archive.EraseUnstoredText,
    registry.CreateAndDeleteKey,
    registry.RevokeKeyInLog,
    registry.RevokeKeyDuringOutage,
    registry.WriteSnapshot,
]
OPEN_BUGS: dict[type, tuple[Fault, str]] = {}
"""An operation in this table runs only with the fault that shows its bug, at every call."""

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def list_cases():
    for operation in OPERATIONS:
        fault, reason = OPEN_BUGS.get(operation, (None, ""))
        marks, stride = ([expect_failure(reason)], 1) if fault else ([], STRIDE)
        for each in [fault] if fault else list_faults(operation):
            name = f"{operation.__name__}-{each.name}"
            yield pytest.param(operation, each, stride, id=name, marks=marks)


@pytest.mark.parametrize(("operation", "fault", "stride"), list(list_cases()))
def test_operation_matches_its_model_after_a_fault(operation, fault, stride):
    violations = sweep_operation(operation, fault, stride)
    assert not violations, "\n".join(violations)


@expect_failure("K1741: the retry of a call whose router dies after the commit is a new turn")
@pytest.mark.parametrize(
    "target", [conversations.CreateTurn.last_write, *conversations.CreateTurn.calls_before_reply]
)
def test_turn_is_appended_once_if_its_router_dies_before_the_reply(target):
    class StrictTurn(conversations.CreateTurn):
        last_write, calls_before_reply = None, ()

    run_operation(StrictTurn, Fault.EXIT_AFTER, target)
