"""Outcomes that were committed during random faults last for their retention, and then expire."""

import asyncio
import copy

import pytest
from msgspec.structs import replace

from hearthline.store import keys
from hearthline.testbed.simulator.random_faults import long_faults, trial

RETENTION_S = 400
MAX_EXPIRY_DELAY_S = 70
EXPIRING_PREFIXES = keys.OUTCOME, keys.TEXT, keys.CLAIM, keys.CLAIM_FILTER, keys.CLAIM_INDEX


@pytest.mark.parametrize("seed", range(3))
def test_every_outcome_of_a_seed_expires(monkeypatch, seed):
    """Claims outlast `RETENTION_S` by a margin and a sweep, shortened here to 60 s in total."""
    monkeypatch.setattr("hearthline.claims.records.RUN_MARGIN_S", 30.0)
    monkeypatch.setattr("hearthline.claims.table.RUN_MARGIN_S", 30.0)
    monkeypatch.setattr("hearthline.router.claims.maintenance.SWEEP_DURATION_S", 30.0)
    monkeypatch.setattr(long_faults, "_LONG_DURATIONS_S", (20.0,))  # Longer ones outlast retention.
    scenario, run_phases = trial.generate_scenario(seed), trial._Trial.run_phases
    scenario = replace(
        scenario,
        journal=replace(scenario.journal, retention_s=RETENTION_S, stored_retention_s=RETENTION_S),
    )

    async def run_until_expiry(self):
        cluster, client = self._cluster, self._cluster.create_client()
        history = await run_phases(self)
        records = [record for record in history.requests if record.acknowledged_at is not None]
        elapsed_s = cluster.runtime.get_wall_time() - history.started_at
        assert elapsed_s < RETENTION_S - 10
        await asyncio.sleep(RETENTION_S - 10 - elapsed_s)
        await client.fetch_again(records)
        assert not {record.calls[-1].http_status for record in records} & {404, 410}

        await asyncio.sleep(10 + elapsed_s + MAX_EXPIRY_DELAY_S)
        records = copy.deepcopy(records)  # The audit takes every 410 in `history` for a loss.
        await client.fetch_again(records)
        assert {record.calls[-1].error_code for record in records} == {"request_expired"}
        for journal in cluster.journals.values():
            assert [
                key for key in journal.database.entries if key.startswith(EXPIRING_PREFIXES)
            ] == []
        return history

    monkeypatch.setattr(trial, "generate_scenario", lambda _: scenario)
    monkeypatch.setattr(trial._Trial, "run_phases", run_until_expiry)
    assert trial.run_trial(seed).failures == []
