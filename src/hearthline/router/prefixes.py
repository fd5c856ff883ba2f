"""Which GPU last computed each prompt prefix. It is a hint: a wrong entry costs one probe."""

from collections import OrderedDict
from collections.abc import Iterable, Sequence

from hearthline.protocol.messages import Prefix
from hearthline.router.node_link import Gpu

MAX_PREFIX_COUNT = 60_000
"""More than a minute of a metro's requests at twice its peak, and longer than engines cache."""


class PrefixIndex:
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._holders: OrderedDict[int, Gpu] = OrderedDict()

    def record_prefixes(self, gpu: Gpu, fingerprints: Iterable[int]) -> None:
        for fingerprint in fingerprints:
            self._holders[fingerprint] = gpu
            self._holders.move_to_end(fingerprint)
        while len(self._holders) > self._capacity:
            self._holders.popitem(last=False)

    def find_holder(self, prefixes: Sequence[Prefix]) -> dict[Gpu, int]:
        """Return the GPU with the longest known prefix, if any, and that prefix's token count."""
        for prefix in reversed(prefixes):
            if gpu := self._holders.get(prefix.fingerprint):
                return {gpu: prefix.token_count}
        return {}
