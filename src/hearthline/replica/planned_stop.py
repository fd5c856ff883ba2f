"""Delays a replica's planned stop while the others could not serve without it."""

import asyncio

from msgspec.structs import replace

from hearthline.replica import rules
from hearthline.replica.replica import Replica
from hearthline.store.witness.messages import TICK_INTERVAL_S, Phase


async def wait_until_spare(replica: Replica) -> None:
    """Each exchange delivers `is_stopping`, so of two that stop at once, one sees the other."""
    config, exchange, get_time = replica.config, replica.exchange, asyncio.get_running_loop().time
    replica.is_stopping, started_at = True, get_time()
    while replica.is_voting():
        exchange.stopping_names.clear()
        report = exchange.build_own_report()
        calls = (replica.group.exchange_reports(other, report) for other in config.other_replicas)
        answers = [answer for answer in await asyncio.gather(*calls) if answer]
        for answer in answers:
            await exchange.receive_report(answer)
        reports = exchange.get_reports()
        # An answer from before a replica's own stop can arrive after the report of that stop.
        present = [
            replace(reports[each.name], is_stopping=each.name in exchange.stopping_names)
            for each in answers
            if each.name in reports
        ]
        if rules.may_stop(config.name, present, len(config.replicas), get_time() - started_at):
            break
        replica.set_phase(replica.phase, "waiting to stop until the others have a majority")
        await asyncio.sleep(TICK_INTERVAL_S)
    replica.set_phase(Phase.WAITING, "stopping")
