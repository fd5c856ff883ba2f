# K1032: A batch ends with the API key that created it

**Rank:** 2

**Issue:** Revoking or rotating a key, or its expiry, fails its unfinished batches

**Workaround:** Revoke a key after its batches have ended, or submit their unrun lines again

**Details:** The batch ends as `failed`, and its finished lines keep their results. The batch and each other line get `invalid_api_key` with the key's ID.

**Status:** open, as a limit of the design. The misleading status is fixed

**Found by:** an independent model-run test. After a rotation, 362 of 600 lines got a 401 that named no key, and the batch ended as `completed`.

**Why it remains:** Each line is a new request, and the metro that runs it has only the key's proof ([K622](K622.md)). It cannot read the batch, and a stolen router can call any request a line of one.
Revoking the key is what stops such a router from starting work at a tenant's cost in other metros ([K810](K810.md)), also before anyone knows which router was stolen.

**Failed attempts:** None was built. These were rejected:

| Option | Why not |
|---|---|
| Accept a revoked or expired key's lines for 24 hours | A thief gets those hours too |
| Register each batch with all metros while its key is valid | A thief registers batches in advance. Their state is in its metro, so the tenant can neither list nor cancel them |
| Prove the lines with another key of the project | The feeder has no such key until a client sends one, and that key's owner has not asked to pay for the batch |
| Run the remaining lines only in the batch's own metro | This keeps the guard, but an entry has no homes, and a tenant or a model may be confined to other metros. A revocation also deletes the key's spend limit, so revoking a leaked key would lift the limit on its batches |

`key rotate` is also the documented way to stop a stolen router's batches, and the registry does not record whether a plain rotation or an earlier `key revoke` ended a key.
A fix therefore needs a second kind of rotation, and a client's call that hands the new key's proof to the feeder.

**Fix of the status:** Once the feeder's own registry refuses the key, the batch stops as it does after a cancel. If only another router refuses the key, the line is repeated, so no other metro can fail a batch.

**Test:** `tests/batches/test_metros.py::test_lines_follow_their_key_and_tenant`, `tests/batches/test_runner.py` and `tests/batches/test_run.py`. The open part is in `tests/batches/test_progress.py::test_batch_outlasts_a_rotation_of_its_key`.
