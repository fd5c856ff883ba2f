# K4: A router with an unwritable `witness_directory` counted as a witness

**Status:** fixed

**Found by:** the project's records.

**Symptom:** After a power cut, a rolled-back disk voted and erased 60 requests.

**Cause:** As in [K1](K1.md). Also, replicas recorded only the machines of durable routers, so they waited for none.

**Fix:** Replicas record every router's machine. A router whose write fails deletes its file, and one that cannot write at its start reports that it has forgotten.
A file that can be neither written nor deleted would pass for current at the next start, so that router commits nothing until a write succeeds.

**Test:** `tests/journal/replicas/test_witnesses.py` and `tests/journal/test_witness_files.py`.

**Cost:** As for K1. A router whose `witness_directory` turns read-only loses its session, and is unready.

**Failed attempts:** None.
