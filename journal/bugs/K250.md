# K250: llama-server: a JSON `response_format` disables the tools

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With `tools`, `tool_choice: "required"` and a schema, the reply is 200 with JSON content and no call. Expected: a call, or 400.

**Cause:** llama-server applies only the format's grammar. `_adapt_tools` in `node/kinds/llama_server.py` passes on both fields.

**Test:** `tests/known_issues/test_client_finds.py::test_llama_server_gets_no_response_format_beside_a_required_tool`
