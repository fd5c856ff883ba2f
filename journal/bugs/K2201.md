# K2201: A kill of a saturated router could cut a stream that the standby protected

**Status:** fixed

**Rank:** 3

**Found by:** a model-run reading of the code

**Symptom:** None has been seen on real processes. It needs a kill within the iteration of the event loop that batches eight writes of one stream. The stream is then cut, and no text is repeated or dropped.

**Cause:** Each batched write took one of the eight checkpoints, until none matched what the socket had sent.

**Fix:** A batch takes one checkpoint.

**Test:** `tests/router/test_standby_client.py::test_batched_writes_keep_the_checkpoint_of_the_last_sent_one`
