"""Reads of one member's own data, which wait for no Raft entry and no second member."""

import asyncio
from collections.abc import Sequence

from hearthline.store.checksums import verify_result
from hearthline.store.etcd import codec
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import KeyRange, Result, StoreUnavailableError

_HEDGE_DELAY_S = 0.015
"""Less than the round trip to another site."""
_TIMEOUT_S = 1.0
_LATEST_REVISION = 0


class StaleReader:
    """Asks the member that answered last time, and all others if that is late or fails."""

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self._endpoints = list(endpoints)

    async def read_entries(self, reads: Sequence[bytes | KeyRange], min_revision: int) -> Result:
        """A member below `min_revision` is skipped, because it may be cut off from its peers."""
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
                    result = _decode_result(endpoint, response.result(), len(reads))
                    if result.revision >= min_revision:
                        self._endpoints.sort(key=lambda each: each is not endpoint)
                        return result
                if not (done or others):
                    break
                tries |= {each.send(codec.TRANSACT_PATH, body): each for each in others}
                others = []
            raise StoreUnavailableError("no etcd member answered a stale read")
        finally:
            for response in tries:
                if not response.cancel():
                    response.exception()  # Marks a failure as retrieved.


def _decode_result(endpoint: Endpoint, message: bytes, read_count: int) -> Result:
    header, found = codec.decode_local_reads(endpoint.url, message, read_count)
    entries = [entry for each in found for entry in each]
    return verify_result(Result(True, header.revision, entries, header.cluster_id))[0]
