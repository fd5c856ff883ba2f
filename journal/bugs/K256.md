# K256: A request for reasoning needs no capability

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With `--capabilities none`, `reasoning_effort: "high"` and `enable_thinking: true` get 200 instead of 400.

**Cause:** `_list_required_capabilities` in `router/api/parsing.py` never yields `reasoning`.

**Test:** `tests/known_issues/test_client_finds.py::test_request_for_reasoning_needs_the_capability`
