# K2422: A cancelled stream pays nothing for its images

**Status:** open

**Rank:** 3

**Issue:** The images, audio and video of a cancelled or closed stream are not billed

**Workaround:** Set `--requests-per-s` for the tenant

**Found by:** an independent model-run test, on llama-server

**Symptom:** A prompt with ten images was billed 54 tokens if it completed, and 5 if it was cancelled.

**Cause:** Only an engine can count an image, and an agent sends that count with the last token. A cancel is billed by the router's count of the texts.

**Failed attempts:** With the router's estimate of 600 tokens for each image, a cancelled prompt of ten images was billed 6,003 tokens, where that model's completion has 54. A cancel must never cost more, and models need from 4 to over 10,000 tokens for an image.
Not built: the engine's count with the first token. That needs a usage object in every chunk, and Ollama sends none.

**Test:** `tests/router/test_recounts.py::test_cancel_pays_for_its_images`
