# K940: `gpu_ms` overstated a GPU's time by its number of concurrent requests

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Six concurrent requests recorded 45,757 `gpu_ms` in 7,754 ms. An operator who paid by it would reward slow GPUs.

**Cause:** It was the time for which the request held a slot.

**Fix:** The home reports the attempt's mean share of its GPU, and the router multiplies the slot time by it. The same test now gives 7,646 in 7,735 ms. Homes are paid from the [ledger](../ledger.md), not by this claim.

**Test:** `tests/operations/test_payouts.py::test_work_through_every_router_counts_once`

**Cost:** For a cancelled request, and for a home of release 0.8.0, the share is estimated from the GPU's last reported load. Stored records keep their slot time.

**Failed attempts:** None.
