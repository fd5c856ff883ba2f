"""Each operation keeps its promises with each fault at each of its calls."""

import os

import pytest

from tests.support.expected_failures import expect_failure
from tests.support.sweep import conversations
from tests.support.sweep.faults import Fault
from tests.support.sweep.runner import list_faults, sweep_operation

STRIDE = int(os.environ.get("SWEEP_STRIDE", 3))
"""Each fault is applied to every `STRIDE`-th call. 1 gives the whole sweep."""

OPERATIONS = [
    conversations.CreateConversation,
    conversations.CreateTurn,
    conversations.CreateKeyedStream,
    conversations.CreateBackgroundTurn,
    conversations.AddItem,
    conversations.AddKeyedItem,
    conversations.DeleteResponse,
    conversations.DeleteItem,
    conversations.DeleteConversation,
]
OPEN_BUGS = {
    conversations.CreateConversation: (Fault.REPEATED_WRITE, "K1234: it returns after a delete"),
    conversations.CreateTurn: (Fault.EXIT_AFTER, "K1233: a retry appends the turn again"),
    conversations.CreateKeyedStream: (Fault.DISCONNECT_AFTER, "K1010: it outlives the delete"),
    conversations.CreateBackgroundTurn: (Fault.DAMAGED_OBJECT, "K1231: no delete succeeds"),
    conversations.AddItem: (Fault.CONCURRENT_CALL_AND_LOST_REPLY, "K1235: the item returns"),
    conversations.AddKeyedItem: (Fault.DAMAGED_OBJECT, "K1231: no delete succeeds"),
    conversations.DeleteResponse: (Fault.EXIT_WITHOUT_RETRY, "K1221: the turn is detached"),
    conversations.DeleteItem: (Fault.DAMAGED_OBJECT, "K1231: no delete succeeds"),
    conversations.DeleteConversation: (Fault.EXIT_WITHOUT_RETRY, "K1226: nothing finishes it"),
}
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
