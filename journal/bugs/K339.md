# K339: a WebP or corrupt image crashed Ollama's runner

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Three WebP images crashed the runner three times, and their tenant then got 429.

**Cause:** The runner of a model with a separate projector dies on an image that it cannot decode, and the agent passed any bytes.

**Fix:** Ollama serves only text, so routers send such a request to another engine, or refuse it.

**Test:** `test_request_that_an_engine_would_answer_wrongly_is_refused` in `tests/node/test_engine_kinds.py`

**Cost:** A fleet with only Ollama cannot serve it.

**Failed attempts:** We made the agent decode each image with Pillow in a subprocess first, which took 0.07 s for a small one. The real Ollama, with a projector of random weights, got 50 GIFs and 50 progressive JPEGs with one or three random bytes changed, all of which pass the container check.

| | The runner crashed | The runner answered |
|---|---|---|
| Pillow refused it | 28 | 24 |
| Pillow decoded it | 5 | 43 |

So a tenant can still crash the runner, and a third of the images that it serves would get 400. Encoded again as PNG, those five were served. But that took 1.1 s for a noisy JPEG of 12 megapixels, and grew it from 2.8 to 22.7 MB. Neither was kept: both slow every request with an image, and add a native decoder of tenants' bytes to each home, under the agent's user. A sandbox for it was not built.
