# K2127: A small request with many images took gigabytes of vLLM's memory

**Status:** fixed

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** 40 images of 8 by 8 pixels took the engine from 1 to 10.7 GiB for 23 s, before its 400 for the context. With a schema, 500 images also timed out the rendering, which marked the GPU as unhealthy.

**Cause:** The processor scales each image up, and vLLM compares the length with the context only afterwards. [K417](K417.md) bounds only the input's pixels.

**Fix:** For a request with over four images, the agent has vLLM count the tokens of one image of each size. It refuses the request once their sum exceeds the context by a tenth. So the engine processes little more than a valid request may have.

**Test:** `tests/node/test_vllm_media.py::test_engine_never_processes_many_more_images_than_its_context_holds`

**Cost:** Such a request has one image of each new size processed twice. The agent keeps 1,024 counts, by tenant and size. Video and audio are not counted.
