import asyncio

import pytest

from hearthline.protocol.batching import Batcher


def test_inactive_batcher_runs_a_step_at_once():
    items = []
    Batcher().run_step(items.append, 1)
    assert items == [1]


async def test_active_batcher_groups_the_calls_of_each_step():
    batcher, calls = Batcher(), []
    batcher.is_active = True

    def read_item(item):
        calls.append(f"read {item}")

    def write_item(item):
        calls.append(f"write {item}")
        if item == 1:
            batcher.run_step(write_item, 3)

    for item in (1, 2):
        batcher.run_step(read_item, item)
        batcher.run_step(write_item, item)
    assert calls == []
    await asyncio.sleep(0)
    assert calls == ["read 1", "read 2", "write 1", "write 2"]
    await asyncio.sleep(0)
    assert calls[4:] == ["write 3"]


async def test_error_is_logged_and_fails_only_its_item(caplog):
    batcher, results = Batcher(), []
    batcher.is_active = True

    def record_inverse(item):
        results.append(1 / item)

    for item in (1, 0, 2):
        batcher.run_step(record_inverse, item)
    await asyncio.sleep(0)
    assert results == [1, 0.5]
    assert "record_inverse failed" in caplog.text


@pytest.mark.parametrize(("is_active", "expected"), [(False, "aAbB"), (True, "abAB")])
async def test_tasks_advance_step_by_step_only_while_active(is_active, expected):
    batcher, steps = Batcher(), []
    batcher.is_active = is_active

    async def run_two_steps(name):
        steps.append(name)
        await batcher.end_step()
        steps.append(name.upper())

    await asyncio.gather(run_two_steps("a"), run_two_steps("b"))
    assert "".join(steps) == expected
