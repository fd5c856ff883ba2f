"""Which GPU last computed each prompt prefix. It is a hint: a wrong entry costs one probe."""

from collections.abc import Iterable
from typing import TypeAlias

MAX_PREFIXES_PER_GPU = 1024
"""A cache of a million tokens holds about 140 conversations, with several prefixes each."""

GpuKey: TypeAlias = tuple[str, int]
"""A node ID and a GPU index. Unlike a `Gpu`, it does not keep a closed link's buffers alive."""


class PrefixIndex:
    """Each GPU's entries are evicted only by its own later ones, as in its engine's cache."""

    def __init__(self) -> None:
        self.holders: dict[int, GpuKey] = {}
        self._fingerprints_by_gpu: dict[GpuKey, dict[int, None]] = {}

    def record_prefixes(self, gpu_key: GpuKey, fingerprints: Iterable[int]) -> None:
        if (entries := self._fingerprints_by_gpu.get(gpu_key)) is None:
            entries = self._fingerprints_by_gpu[gpu_key] = {}
        for fingerprint in fingerprints:
            if previous_key := self.holders.get(fingerprint):
                del self._fingerprints_by_gpu[previous_key][fingerprint]
            self.holders[fingerprint], entries[fingerprint] = gpu_key, None
        while len(entries) > MAX_PREFIXES_PER_GPU:
            oldest = next(iter(entries))
            del self.holders[oldest], entries[oldest]
