"""A plugin that lets vLLM's RAM cache run on a CPU. vLLM imports it, in its own environment.

It replaces only the copy between the two memories. The keys, lookups and evictions are vLLM's.
"""

from vllm.v1.kv_offload.base import OffloadingWorker, TransferResult
from vllm.v1.kv_offload.cpu.spec import CPUOffloadingSpec


class _Worker(OffloadingWorker):
    def __init__(self, kv_caches):
        self._tensors = [each.tensor for each in kv_caches.tensors]
        self._chunks, self._results = {}, []

    def submit_store(self, job_id, src_spec, dst_spec):
        for block_id, chunk_id in zip(src_spec.block_ids, dst_spec.block_ids, strict=True):
            self._chunks[chunk_id] = [tensor[block_id].clone() for tensor in self._tensors]
        self._results.append(TransferResult(job_id, True))
        return True

    def submit_load(self, job_id, src_spec, dst_spec, expedited=False):
        for chunk_id, block_id in zip(src_spec.block_ids, dst_spec.block_ids, strict=True):
            for tensor, block in zip(self._tensors, self._chunks[chunk_id], strict=True):
                tensor[block_id] = block
        self._results.append(TransferResult(job_id, True))
        return True

    def get_finished(self):
        results, self._results = self._results, []
        return results

    def wait(self, job_ids):
        """Each copy has ended when it is submitted."""


class PortableOffloadingSpec(CPUOffloadingSpec):
    def get_worker(self, kv_caches):
        return _Worker(kv_caches)
