# K246: One tool call becomes two if a fragment repeats its name

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A scripted engine sent fragments with index 0 that repeat the function's name, with the ID only on the first. A last fragment with empty
`arguments` became a second call without an ID.

**Cause:** `ChunkSanitizer._find_continued_call` takes empty arguments for the start of a new object, although the index is the same.

**Test:** `tests/known_issues/test_core_finds.py::test_fragments_with_one_index_and_name_are_one_tool_call`
