"""Breadth-first exploration of explicit-state models.

A model is an initial state and a step function, which yields (action, successor) pairs. Each action
is one atomic call to a journal or to the object store. A process that takes no further step has
crashed, and one that takes it late had a delayed call.
"""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any, TypeAlias

Transitions: TypeAlias = Iterator[tuple[str, Any]]
StepFunction: TypeAlias = Callable[[Any], Iterable[tuple[str, Any]]]


class ViolationError(Exception):
    """An invariant is false. `explore_states` adds the shortest trace as a note."""


def check_invariant(condition: object, violation_message: str) -> None:
    if not condition:
        raise ViolationError(violation_message)


def replace_item(items: tuple, index: int, value: object) -> tuple:
    return (*items[:index], value, *items[index + 1 :])


def explore_states(initial_state: Hashable, step: StepFunction) -> set:
    """Return every state that is reachable from `initial_state`, or raise `ViolationError`."""
    predecessors: dict = {initial_state: None}
    queue = deque([initial_state])
    while queue:
        state = queue.popleft()
        try:
            for action, successor in step(state):
                if successor not in predecessors:
                    predecessors[successor] = action, state
                    queue.append(successor)
        except ViolationError as error:
            error.add_note("trace: " + "; ".join(_build_trace(predecessors, state)))
            raise
    return set(predecessors)


def _build_trace(predecessors: dict, state: Hashable) -> list[str]:
    actions = []
    while predecessor := predecessors[state]:
        action, state = predecessor
        actions.append(action)
    return actions[::-1]
