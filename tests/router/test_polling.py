"""A router's loop blocks for the unused part of its poll interval."""

from types import SimpleNamespace

import pytest

from hearthline.router import polling


async def test_only_a_loop_with_spare_time_is_blocked(monkeypatch):
    clock_s, pauses_s, busy_durations_s = [0.0], [], [0.001, 0.005, 0.02, 0.002]

    async def run_callbacks(delay_s):
        clock_s[0] += busy_durations_s.pop(0)

    def block_loop(pause_s):
        clock_s[0] += pause_s
        pauses_s.append(pause_s)

    clock = SimpleNamespace(monotonic=lambda: clock_s[0], sleep=block_loop)
    monkeypatch.setattr(polling, "time", clock)
    monkeypatch.setattr(polling, "asyncio", SimpleNamespace(sleep=run_callbacks))
    with pytest.raises(IndexError):
        await polling.moderate_polling(0.008)
    assert pauses_s == pytest.approx([0.007, 0.003, 0.006])
