# K339: a WebP or corrupt image crashed Ollama's runner

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Three WebP images crashed the runner three times, and their tenant then got 429.

**Cause:** The runner of a model with a separate projector dies on an image that it cannot decode, and the agent passed any bytes.

**Fix:** For such a model, the agent refuses what has no signature of PNG, JPEG, GIF or BMP, and a truncated PNG. Still open: corrupt data after a valid signature crashes the runner, and counts against its tenant. Only the runner's own decoder could tell, and the agent, which holds the home's key, should not decode tenants' images.

**Test:** `tests/node/test_ollama_images.py`; the open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Rare formats that the runner may decode, such as PNM and TGA, get 400 too.

**Failed attempts:** None.
