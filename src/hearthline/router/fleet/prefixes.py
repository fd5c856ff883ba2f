"""Which GPU last computed each prompt prefix. It is a hint: a wrong entry costs one probe."""

from collections import OrderedDict
from collections.abc import Iterable, Sequence
from typing import TypeAlias

from hearthline.protocol.messages import Prefix

MAX_PREFIX_COUNT = 60_000
"""More than a minute of a metro's requests at twice its peak, and longer than engines cache."""

GpuKey: TypeAlias = tuple[str, int]
"""A node ID and a GPU index. Unlike a `Gpu`, it does not keep a closed link's buffers alive."""


class PrefixIndex:
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._holders: OrderedDict[int, GpuKey] = OrderedDict()

    def record_prefixes(self, gpu_key: GpuKey, fingerprints: Iterable[int]) -> None:
        for fingerprint in fingerprints:
            self._holders[fingerprint] = gpu_key
            self._holders.move_to_end(fingerprint)
        while len(self._holders) > self._capacity:
            self._holders.popitem(last=False)

    def find_holder(self, prefixes: Sequence[Prefix]) -> tuple[GpuKey, int] | None:
        """Return the GPU with the longest known prefix, if any, and that prefix's token count."""
        for prefix in reversed(prefixes):
            if gpu_key := self._holders.get(prefix.fingerprint):
                return gpu_key, prefix.token_count
        return None
