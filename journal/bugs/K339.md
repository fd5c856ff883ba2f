# K339: a WebP or corrupt image crashed Ollama's runner

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Three WebP images crashed the runner three times, and their tenant then got 429.

**Cause:** The runner of a model with a separate projector dies on an image that it cannot decode, and the agent passed any bytes.

**Fix:** For such a model, the agent refuses what has no signature of PNG, JPEG, GIF or BMP, a truncated PNG, JPEG or GIF, a PNG with a wrong checksum, and a JPEG coding that the runner lacks. Of 350 randomly truncated or damaged images, llama.cpp's decoder failed on 115, of which the check passes 20. Still open: corrupt data in a GIF or a progressive JPEG, or in any file that is made for it, crashes the runner, and counts against its tenant. Only the runner's own decoder could tell, and the agent, which holds the home's key, should not decode tenants' images.

**Test:** `tests/node/test_ollama_images.py`; the open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Rare formats that the runner may decode, such as PNM and TGA, get 400 too, as do damaged files of which it would decode a part, and a GIF with data after its trailer.

**Failed attempts:** None.
