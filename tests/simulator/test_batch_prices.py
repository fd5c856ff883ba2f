"""A batch's lines run up to a day after the batch has been accepted."""

import asyncio
from unittest import mock

from hearthline.billing.prices import Rates
from hearthline.registry.changes import SetModel
from hearthline.registry.models import Model
from hearthline.router.catalogue import Catalogue
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulation.restores import commit_change
from tests.support.sweep.batches import ROUTER, build_input, create_batch, wait_for_end
from tests.support.sweep.fleet import METRO, Fleet


def test_batch_keeps_the_price_at_its_creation():
    """K1286."""
    fleet = Fleet()

    async def run_batch():
        model = Model(allowed_fields=("fake_output_tokens",))
        await commit_change(fleet.cluster, ROUTER, SetModel(MODEL, model))
        await asyncio.sleep(2)
        batch = await create_batch(fleet, build_input(20))
        get_rates.return_value = Rates(0, 0, 9000)
        await wait_for_end(fleet, batch["id"])
        await asyncio.sleep(10)
        return [each.cost_nano_usd for each in list_written_usage(fleet.cluster, METRO)]

    with mock.patch.object(Catalogue, "get_rates", return_value=Rates(0, 0, 1000)) as get_rates:
        assert fleet.run(run_batch) == 20 * [2]
