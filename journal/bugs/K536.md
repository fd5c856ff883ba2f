# K536: Replicas hung without a reason on etcd 3.5.0 to 3.5.7

**Status:** fixed

**Found by:** a run of the journal's tests on a third-party build of etcd 3.5.1

**Symptom:** With TLS, replicas stayed in `starting` without a reason, as on 0.7.0. The manual said that about 20 tests fail there for unknown reasons.

**Cause:** Those versions offer at most TLS 1.2, and Hearthline requires 1.3.

**Fix:** A replica with credentials refuses them at its start, and names 3.5.8. That range is from etcd's changelog; only 3.5.1 was run.

**Test:** `tests/journal/test_journal_config.py::test_etcd_without_tls_1_3_is_refused_only_with_tls`

**Cost:** None.

**Failed attempts:** A copy that allowed TLS 1.2 passed 618 of the 625 tests in `tests/journal` on 3.5.1, on three shared cores. It was not kept, because it weakens every link.
Four failures involve a full database, where that version refuses deletes. One starts an earlier release, which requires TLS 1.3.
Two timed out, and then passed three times: the largest transaction, and a forced recovery of five replicas that had not ended after 170 s. We did not find why.
