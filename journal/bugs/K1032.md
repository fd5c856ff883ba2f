# K1032: A batch ended with the API key that created it

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test. After a rotation, 362 of 600 lines got a 401 that named no key, and the batch ended as `completed`.

**Cause:** Each line is a new request, and the metro that runs it has only the key's proof ([K622](K622.md)). The registry did not record whether a rotation or a revocation had ended a key.

**Fix:** A rotation records the old key's successor. For 24 hours, every metro accepts the old key's proof for a batch's lines, if the successor is valid, and bills the successor. An expired key gets the same time.
`key revoke` stops the lines at once, also after a rotation. So does a rotation that does not keep the key's project and limit, or that a router of 0.9.0 applies.

**Cost:** A rotation alone no longer stops the batches of a leaked key, nor flex work that a stolen router calls a batch's. The procedure after a theft now includes `key revoke`.

| Other option | Why not |
|---|---|
| Register each batch with all metros while its key is valid | A thief registers batches in advance |
| Run the remaining lines only in the batch's own metro | An entry has no homes, and a tenant or a model may be confined to other metros |
| Hand the new key's proof to the feeder when a client polls | A batch that nobody polls would expire |

**Test:** `tests/batches/test_key_changes.py`, and `tests/batches/test_metros.py::test_lines_follow_their_key_and_tenant`
