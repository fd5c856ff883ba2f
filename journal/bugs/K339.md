# K339: a WebP or corrupt image crashed Ollama's runner

**Severity:** availability

**Issue:** With a vision model on Ollama, an image with corrupt data in an intact container can crash the engine, and the text `[img-0]` gets 400

**Workaround:** Validate images, or use llama-server

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Three WebP images crashed the runner three times, and their tenant then got 429.

**Cause:** The runner of a model with a separate projector dies on an image that it cannot decode, and the agent passed any bytes.

**Fix:** For such a model, the agent refuses what has no signature of PNG, JPEG, GIF or BMP, a truncated PNG, JPEG or GIF, a PNG with a wrong checksum, and a JPEG coding that the runner lacks. Of 350 randomly truncated or damaged images, llama.cpp's decoder failed on 115, of which the check passes 20. Still open: corrupt data in a GIF or a progressive JPEG, or in any file that is made for it, crashes the runner, and counts against its tenant. Only the runner's own decoder could tell, and the agent, which holds the home's key, should not decode tenants' images.

**Test:** `tests/node/test_ollama_images.py`; the open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Rare formats that the runner may decode, such as PNM and TGA, get 400 too, as do damaged files of which it would decode a part, and a GIF with data after its trailer.

**Failed attempts:** We made the agent decode each image with Pillow in a subprocess first, which took 0.07 s for a small one. The real Ollama, with a projector of random weights, got 50 GIFs and 50 progressive JPEGs with one or three random bytes changed, all of which pass the container check.

| | The runner crashed | The runner answered |
|---|---|---|
| Pillow refused it | 28 | 24 |
| Pillow decoded it | 5 | 43 |

So a tenant can still crash the runner, and a third of the images that it serves would get 400. Encoded again as PNG, those five were served. But that took 1.1 s for a noisy JPEG of 12 megapixels, and grew it from 2.8 to 22.7 MB. Neither was kept: both slow every request with an image, and add a native decoder of tenants' bytes to each home, under the agent's user. A sandbox for it was not built.
