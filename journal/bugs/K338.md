# K338: on Ollama, timing showed that another tenant had sent the same image

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A request took 0.5 s if another tenant had sent its image, and 1.4 to 2.2 s otherwise.

**Cause:** The runner caches the embeddings of recent images by the hash of their bytes, and the cache reset does not clear them.

**Fix:** The agent appends a digest of the tenant's `cache_salt` to each image. Decoders ignore it.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Each image is decoded from base64 and encoded again. Only a model with a separate projector was run.

**Failed attempts:** None.
