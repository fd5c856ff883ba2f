"""The ledger counts each delta once, whichever writes fail and however many routers merge."""

import asyncio
import calendar
import collections
import contextlib
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.archive.encoding import DamagedObjectError, encode_object
from hearthline.ledger import store as store_module
from hearthline.ledger.records import Delta, GpuHour, add_interval, measure_intervals
from hearthline.ledger.store import LedgerStore, format_delta_name, parse_hour
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.policy import is_in_policy
from hearthline.testbed.simulator.objects import MemoryObjectStore

FEBRUARY_HOUR = calendar.timegm((2027, 2, 1, 0, 0, 0)) // 3600
GPU = "home", 0


class FaultyStore(MemoryObjectStore):
    """Reorders calls and fails some, of which half are applied at once or much later."""

    def __init__(self, rng):
        super().__init__()
        self.fault_probability = 0.05
        self.late_calls = []
        self._rng = rng

    async def _run_call(self, operation, path, apply):
        assert is_in_policy(path)
        for _ in range(self._rng.choice([0, 1, 3, 40])):
            await asyncio.sleep(0)
        if self.late_calls and self._rng.random() < 0.05:
            self.late_calls.pop(0)()
        if self._rng.random() >= self.fault_probability:
            result = apply()
            if operation == "write" and self._rng.random() < self.fault_probability:
                await asyncio.sleep(0)
                return apply()  # The client's retry after a lost reply.
            return result
        self._rng.choice([apply, lambda: self.late_calls.append(apply), int, int])()
        raise ObjectStoreUnavailableError


async def retry_call(call, *arguments):
    while True:
        with contextlib.suppress(ObjectStoreUnavailableError):
            return await call(*arguments)


async def write_delta(store, hour, row, key=GPU):
    name = format_delta_name(hour, random.randbytes(16))
    await retry_call(store.write_delta, name, encode_object(Delta({key: row}, {"clean": 1})))
    return name


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 30), st.integers(0, 30))))
def test_intervals_are_the_union_of_their_ticks(intervals):
    bounds, ticks = [], set()
    for start, end in intervals:
        add_interval(bounds, start, end)
        ticks.update(range(start, end))
    assert bounds == [tick for tick in range(31) if (tick in ticks) != (tick - 1 in ticks)]
    assert measure_intervals(bounds) == len(ticks)


@pytest.mark.parametrize("seed", range(40))
async def test_totals_are_exact_with_faults_kills_and_concurrent_merges(seed):
    rng = random.Random(seed)
    objects = FaultyStore(rng)
    store = LedgerStore(objects, "denver", rng.randbytes)
    tokens, busy_ticks = collections.Counter(), collections.defaultdict(set)

    async def write_deltas():
        for _ in range(15):
            hour, start = FEBRUARY_HOUR + rng.randint(-2, 1), rng.randrange(200)
            month, count = "2027-02" if hour >= FEBRUARY_HOUR else "2027-01", rng.randrange(1000)
            await write_delta(store, hour, GpuHour({"prompt_tokens:m": count}, [start, start + 30]))
            tokens[month] += count
            busy_ticks[month].update((hour, tick) for tick in range(start, start + 30))

    async def merge_and_crash():
        while not writing.done():
            merge = asyncio.create_task(retry_call(store.merge_deltas))
            for _ in range(rng.choice([20, 100, 1000])):
                await asyncio.sleep(0)
            merge.cancel()

    writing = asyncio.gather(*(write_deltas() for _ in range(3)))
    await asyncio.gather(writing, *(merge_and_crash() for _ in range(3)))
    objects.fault_probability = 0
    await store.merge_deltas()
    while objects.late_calls:
        objects.late_calls.pop()()
    assert await store.merge_deltas() == []
    months = {name: await store.read_month(name) for name in tokens}
    for name, month in months.items():
        assert month.gpus[GPU]["prompt_tokens:m"] == tokens[name]
        assert month.gpus[GPU]["busy_ticks"] == len(busy_ticks[name])
    assert sum(each["clean"] for m in months.values() for each in m.streams.values()) == 45
    hours = await store.read_home_hours("home", range(FEBRUARY_HOUR - 2, FEBRUARY_HOUR + 2))
    assert sum(each["prompt_tokens:m"] for each in hours.values()) == tokens.total()
    assert not [path for path in objects.database.objects if "/deltas/" in path]


async def test_damage_is_reported_and_blocks_nothing_else():
    objects = MemoryObjectStore()
    store, stored = LedgerStore(objects, "denver", random.randbytes), objects.database.objects
    await write_delta(store, FEBRUARY_HOUR, GpuHour({"attempts": 1}))
    await store.merge_deltas()
    (hour_path,) = (path for path in stored if "/hours/" in path)
    stored[hour_path] = stored[hour_path]._replace(data=b"damaged")
    await write_delta(store, FEBRUARY_HOUR, GpuHour({"attempts": 10}))
    await store.write_delta(format_delta_name(FEBRUARY_HOUR + 1, bytes(16)), b"damaged")
    await write_delta(store, FEBRUARY_HOUR + 1, GpuHour({"attempts": 100}))
    assert list(map(parse_hour, await store.merge_deltas())) == [FEBRUARY_HOUR, FEBRUARY_HOUR + 1]
    assert (await store.read_month("2027-02")).gpus[GPU]["attempts"] == 101
    with pytest.raises(DamagedObjectError):
        await store.read_home_hours("home", range(FEBRUARY_HOUR, FEBRUARY_HOUR + 1))


async def test_merge_reads_every_page_and_keeps_one_version_of_an_hour():
    objects = MemoryObjectStore()
    store = LedgerStore(objects, "denver", random.randbytes)
    for _ in range(2100):
        await write_delta(store, FEBRUARY_HOUR, GpuHour({"attempts": 1}, [0, 100], watts=300))
    await store.merge_deltas()
    totals = (await store.read_month("2027-02")).gpus[GPU]
    assert (totals["attempts"], totals["busy_ticks"], totals["energy_j"]) == (2100, 100, 3000)
    assert len(objects.database.objects) == 2


async def test_merge_decodes_few_rows_in_one_iteration_of_the_loop(monkeypatch):
    """K1007."""
    store, row_counts = LedgerStore(MemoryObjectStore(), "m", random.randbytes), [0]
    delta = encode_object(Delta({(f"home-{i}", 0): GpuHour(busy=[0, 9]) for i in range(1200)}))
    await store.write_delta(format_delta_name(FEBRUARY_HOUR, random.randbytes(16)), delta)
    await store.merge_deltas()
    await store.write_delta(format_delta_name(FEBRUARY_HOUR, random.randbytes(16)), delta)
    decode_row = store_module._decode_row

    def count_row(data):
        row_counts[-1] += 1
        return decode_row(data)

    monkeypatch.setattr(store_module, "_decode_row", count_row)
    merge = asyncio.create_task(store.merge_deltas())
    while not merge.done():
        row_counts.append(0)
        await asyncio.sleep(0)
    assert (sum(row_counts), max(row_counts)) == (1200, 20)
