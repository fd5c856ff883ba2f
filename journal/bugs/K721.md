# K721: vLLM changed valid values, dropped text, and let one tenant's schema refuse another's

**Status:** fixed

**Found by:** a model-run test on the real vLLM 0.33. Until then, only a mock had been run.

**Symptom:** With 200, a string with `minLength` ended at its first quote, `2.5e-7` became `2.5`, `INV-204` became `INV`, a strict schema was violated, text beside `tools` was lost, and a `response_format` prevented every call. After a first schema with `multipleOf`, other tenants' schemas got 400.

**Cause:** The agent passed schemas and tools to vLLM unchanged, and checked nothing. vLLM's default grammar blocks valid values, its parsers drop text, and it keeps the grammar backend of its first request.

**Fix:** The agent writes the grammar, always for llguidance, parses the raw text, and validates the answer ([the design](../structured-output.md)).

**Test:** `tests/engines/test_adapters.py` and `tests/engines/test_real_homes.py`

**Cost:** A request with tools or a schema needs one or two more local calls, to render its prompt.

**Failed attempts:** See the design.
