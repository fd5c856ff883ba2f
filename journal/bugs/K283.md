# K283: A partial cut stops all streams of an engine without a gauge

**Issue:** With `watts_per_slot`, a partial power cut restarts an engine that has no gauge, and all of its streams

**Workaround:** Configure a gauge

**Details:** With `watts_per_slot`, a partial cut can restart all streams of a server without a gauge, other than Ollama, and suspend it for 60 s.

**Status:** partly fixed: fixed for Ollama, and open for other servers without a gauge.

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** With `watts_per_slot`, a cut to one slot ended every stream of an Ollama, and the owner's engine stayed suspended for the whole cut.

**Cause:** A cancel recorded all of the engine's calls as unverified, even those that then finished. Only a restart lowers that count, and a suspension stops the whole engine.

**Fix:** Only cancelled calls count. On Ollama, closed streams add no slot to the live calls: in five runs of 0.24.0 on a CPU, with one or three streams, its CPU time stopped rising within 0.2 s of the close. A cancelled prefill adds one slot, and a cut that covers no slot still suspends it. If the configuration has no `kind`, the agent tells the watchdog that it has detected Ollama. Any other server now restarts after 60 s, and serves the slots that fit ([K31](K31.md)).

For an unknown server no fix is possible. One that obeys a disconnect and one that ignores it send the same bytes, so sparing the first lets the second exceed the lease ([K277](K277.md)), and a signal cannot stop a single stream.

**Test:** `tests/node/test_unseen_work.py`; the open part is in `tests/node/test_unseen_work.py::test_partial_cut_spares_the_stream_of_an_unknown_server_that_fits`.

**Cost:** A partial cut relies on Ollama's measured behaviour, and not on a reading.

**Failed attempts:** A prototype treated every server like Ollama. It passed the expected failure. On real processes, three streams were cut to a lease for one slot. A server that obeys a disconnect then generated 148 tokens in 3 s, which is one stream. One that closes the connection too but goes on generated 444, which is all three, and was never signalled. Six tests of the lease failed as well.
