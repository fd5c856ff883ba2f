"""How `SlicedReader` divides a pass over iterations of the event loop. The clock is simulated."""

import asyncio
import contextlib
import functools
import socket

import pytest

from hearthline.protocol.sliced_reader import HOLD_S, MIN_SLICE_S, ONSET_LAG_S, SlicedReader
from hearthline.runtime import Runtime

SOCKET_COUNT = 12
READS_PER_SLICE = 3


class Sockets:
    """Readable sockets, of which `READS_PER_SLICE` reads use up the shortest slice."""

    def __init__(self, stack):
        self.now = 0.0
        self.read_indexes = []
        self.reader = SlicedReader(lambda: self.now)
        self.receivers, self.senders = [], []
        for index in range(SOCKET_COUNT):
            receiver, sender = map(stack.enter_context, socket.socketpair())
            self.receivers.append(receiver)
            self.senders.append(sender)
            sender.send(b"x")
            self.reader.add_reader(receiver.fileno(), functools.partial(self.read_byte, index))
        stack.callback(self.reader.close)
        self.reader.update_mode(2 * ONSET_LAG_S)

    def read_byte(self, index):
        self.receivers[index].recv(1, socket.MSG_DONTWAIT)
        self.read_indexes.append(index)
        self.now += 1.01 * MIN_SLICE_S / READS_PER_SLICE

    async def count_reads_by_iteration(self, other_work_s=0.0):
        counts = []
        for _ in range(2 * SOCKET_COUNT):
            previous_count = len(self.read_indexes)
            self.now += other_work_s if previous_count else 0.0
            await asyncio.sleep(0)
            counts.append(len(self.read_indexes) - previous_count)
        return [count for count in counts if count]

    async def wait_for_first_slice(self):
        while not self.read_indexes:
            await asyncio.sleep(0)


@pytest.fixture
async def open_sockets():
    """A function, because the event loop runs between a fixture and its test."""
    with contextlib.ExitStack() as stack:
        yield lambda: Sockets(stack)


async def test_other_callbacks_run_between_slices(open_sockets):
    sockets = open_sockets()
    assert await sockets.count_reads_by_iteration() == [3, 3, 3, 3]


@pytest.mark.parametrize(
    ("other_work_s", "expected_counts"), [(2 * MIN_SLICE_S, [3, 6, 3]), (5.0, [3, 9])]
)
async def test_slice_lasts_as_long_as_the_other_work(open_sockets, other_work_s, expected_counts):
    sockets = open_sockets()
    assert await sockets.count_reads_by_iteration(other_work_s) == expected_counts


@pytest.mark.parametrize(("elapsed_s", "expected_counts"), [(HOLD_S / 2, [3] * 4), (HOLD_S, [12])])
async def test_slicing_ends_some_time_after_the_lag(open_sockets, elapsed_s, expected_counts):
    sockets = open_sockets()
    sockets.now += elapsed_s
    await sockets.count_reads_by_iteration()
    sockets.reader.update_mode(ONSET_LAG_S / 2)
    for sender in sockets.senders:
        sender.send(b"x")
    assert await sockets.count_reads_by_iteration() == expected_counts


async def test_socket_that_stays_readable_gets_one_read_in_each_pass(open_sockets):
    sockets = open_sockets()
    sockets.senders[0].send(b"xx")
    await sockets.count_reads_by_iteration()
    assert sockets.read_indexes == [*range(SOCKET_COUNT), 0, 0]


async def test_socket_that_is_removed_during_a_pass_is_not_read(open_sockets):
    sockets = open_sockets()
    await sockets.wait_for_first_slice()
    sockets.reader.remove_reader(sockets.receivers[-1].fileno())
    await sockets.count_reads_by_iteration()
    assert sockets.read_indexes == list(range(SOCKET_COUNT - 1))


async def test_failed_callback_does_not_end_the_pass(open_sockets):
    sockets = open_sockets()

    def fail_read():
        raise ValueError(sockets.receivers[0].recv(1))

    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    sockets.reader.add_reader(sockets.receivers[0].fileno(), fail_read)
    await sockets.count_reads_by_iteration()
    assert (len(errors), sockets.read_indexes) == (1, list(range(1, SOCKET_COUNT)))


async def test_wait_for_input_ends_with_the_pass_although_input_continues(open_sockets):
    sockets = open_sockets()
    sockets.senders[0].send(b"x" * 1000)
    await sockets.wait_for_first_slice()
    await Runtime(call_after_input=sockets.reader.call_after_pass).wait_for_input()
    assert SOCKET_COUNT <= len(sockets.read_indexes) <= SOCKET_COUNT + 2
