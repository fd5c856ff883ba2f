# K1523: Flex work was admitted for a neighbour's home

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Such lines looped on `no_capacity`, and blocked valid ones.

**Cause:** Admission counted the neighbours' homes, which pull flex work only while the metro has none.

**Fix:** Admission judges flex work by the homes that can pull it.

**Test:** `tests/simulator/test_contexts.py::test_flex_work_is_refused_if_only_a_neighbours_home_has_its_context`
