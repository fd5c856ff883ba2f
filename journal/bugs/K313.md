# K313: One engine crash excludes an idle home for as long as another is busy

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With two homes, a request whose engine crashed once still waited after 70 s (flex: 95 s), although that home had restarted and was idle. The other home was full or, for flex, had one interactive stream. In the interactive case another tenant got 429 beside the idle home. K114's fix leaves this case.

**Cause:** `Blame.list_avoided_nodes` avoided a crashed home whenever another was usable, even if that one took no work.

**Fix:** After 10 s, only a home that has reported two crashes of the request is avoided. So that a broken home fails nothing, its second crash is no proof while another home is usable.

**Test:** `tests/simulator/test_blame_evidence.py`: `test_request_returns_to_its_restarted_home_while_the_other_is_full`, its flex variant, and `test_home_that_always_crashes_fails_no_request_while_the_other_is_full`

**Cost:** If no other home takes it for 10 s, a crashing request can crash its first engine twice, and so cause three crashes on two engines.

**Failed attempts:** None.
