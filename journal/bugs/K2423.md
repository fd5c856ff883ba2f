# K2423: a WebP image got an unexplained 400 on llama-server

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Every WebP got "Failed to load image or audio file", although the API lists that format. Beside homes with vLLM, two llama-servers could give the final 400.

**Cause:** llama-server has no decoder for WebP, and no capability says so.

**Fix:** The agent refuses the image with a message that names the formats. After a refusal of a request with media, the router asks a home with other capabilities, so a model that has a vLLM serves it. A new capability was not possible: homes of 0.9.0 would not report it. Nor does the agent convert the image, since it would decode a customer's file beside the home's key.

**Test:** `tests/engines/test_adapters.py::test_input_that_a_projector_cannot_read_is_refused`; `tests/simulator/test_blame_evidence.py::test_refusal_of_a_text_only_engine_is_checked_on_another_kind`

**Cost:** A model with only llama-server serves no WebP. In a mixed fleet, a refused request with media waits for the other kind of home.
