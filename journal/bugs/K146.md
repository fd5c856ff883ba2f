# K146: llama-server lost text that only began a stop sequence

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An answer of 8 tokens arrived with 6 when the limit fell inside a partial match.

**Cause:** The server withholds such text, and its stream never sends it after a limit.

**Fix:** The agent matches the stop sequences itself, and closes the call at a match. The usage comes from the engine's `timings_per_token`.

**Test:** `tests/node/test_engine_fields.py`, `test_llama_server_delivers_all_text_before_a_stop_sequence`, on recorded replies;
`tests/engines/test_real_homes.py`

**Cost:** The engine computes a few unbilled tokens until it sees the close. A sequence no longer matches inside reasoning or a tool call.

**Failed attempts:** Neither `verbose` nor `n_probs` makes the stream show the withheld text.
