"""Reads of one member's own data, which wait for no Raft entry and no second member."""

import asyncio
from collections.abc import Callable, Sequence

from hearthline.store.checksums import verify_result
from hearthline.store.commit_queue import CommitQueue
from hearthline.store.etcd import codec
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import Result, StoreUnavailableError, Transaction

_HEDGE_DELAY_S = 0.015
"""Less than the round trip to another site."""
_STALL_TIMEOUT_S = 0.1
"""A batch that is unanswered for this long no longer holds back the next one."""
_TIMEOUT_S = 1.0
_LATEST_REVISION = 0


class StaleReader:
    """Asks the member that answered last time, and all others if that is late or fails.

    Reads that arrive during one call share the next. A call costs etcd about 1 ms, so a hedged call
    for each read would add most load when etcd is short of CPU time. See journal/bugs/K951.md.
    """

    def __init__(self, endpoints: Sequence[Endpoint], get_min_revision: Callable[[], int]) -> None:
        """A member below that revision is skipped, because it may be cut off from its peers."""
        self._endpoints = list(endpoints)
        self._get_min_revision = get_min_revision
        self.queue = CommitQueue(self._read_batch, lambda: _STALL_TIMEOUT_S)

    async def _read_batch(self, batch: list[Transaction]) -> list[Result]:
        reads, min_revision = [r for each in batch for r in each.reads], self._get_min_revision()
        body = codec.encode_local_reads(reads, _LATEST_REVISION, has_values=True)
        first, *others = self._endpoints
        tries = {first.send(codec.TRANSACT_PATH, body): first}
        try:
            while tries:
                done, _ = await asyncio.wait(
                    tries,
                    timeout=_HEDGE_DELAY_S if others else _TIMEOUT_S,
                    return_when="FIRST_COMPLETED",
                )
                for response in done:
                    endpoint = tries.pop(response)
                    if response.exception():
                        continue
                    results = _decode_results(endpoint, response.result(), batch)
                    if results[0].revision >= min_revision:
                        self._endpoints.sort(key=lambda each: each is not endpoint)
                        return results
                if not (done or others):
                    break
                tries |= {each.send(codec.TRANSACT_PATH, body): each for each in others}
                others = []
            raise StoreUnavailableError("no etcd member answered a stale read")
        finally:
            for response in tries:
                if not response.cancel():
                    response.exception()  # Marks a failure as retrieved.


def _decode_results(endpoint: Endpoint, message: bytes, batch: list[Transaction]) -> list[Result]:
    read_count = sum(len(transaction.reads) for transaction in batch)
    header, found = codec.decode_local_reads(endpoint.url, message, read_count)
    remaining = iter(found)
    entries = ([entry for _ in each.reads for entry in next(remaining)] for each in batch)
    return [verify_result(Result(True, header.revision, e, header.cluster_id))[0] for e in entries]
