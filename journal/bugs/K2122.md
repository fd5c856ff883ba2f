# K2122: On vLLM, timing showed that another tenant had sent the same image

**Status:** fixed

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** The first token took 0.5 to 1.4 s if another tenant had sent the image, and 2.8 to 3.7 s otherwise.

**Cause:** vLLM keys its processor's and its encoder's caches by the image's hash. `cache_salt` covers only the KV cache.

**Fix:** Each image, clip and video gets a `uuid`, which is the digest of its content and the tenant's salt. vLLM uses that as the key.

**Test:** `tests/node/test_vllm_media.py::test_cache_key_of_an_image_depends_on_its_tenant_and_content`

**Cost:** One SHA-256 of each media part in the agent. Tenants share no processed image.
