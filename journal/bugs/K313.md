# K313: One engine crash excludes an idle home for as long as another is busy

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With two homes, a request whose engine crashed once still waited after 70 s (flex: 95 s), although that home had restarted and was idle. The other home was full or, for flex, had one interactive stream. In the interactive case another tenant got 429 beside the idle home. K114's fix leaves this case.

**Cause:** `Blame.list_avoided_nodes` avoids a crashed home whenever another is usable, even if that one takes no work.

**Fix:** None yet.

**Test:** `tests/known_issues/test_blame_evidence.py::test_request_returns_to_its_restarted_home_while_the_other_is_full` (an expected failure). It covers the full home, not the flex case.

**Cost:** None.

**Failed attempts:** No fix has been attempted.
