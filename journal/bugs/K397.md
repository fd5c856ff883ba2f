# K397: Ollama ignored the penalties and `typical_p` for some architectures

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With a qwen3 file, four options gave 200 and unchanged text.

**Cause:** Only the runner that is built on llama.cpp applies them.

**Fix:** Before the first request with such an option, the agent generates six tokens with an extreme `frequency_penalty`. If that has no effect, these options get 400 unless their value is neutral.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Such requests now fail on those models. The probe runs once after each inspection of the engine, and its result stands for all four options.

**Failed attempts:** A list of architectures was rejected, because the release and `OLLAMA_NEW_ENGINE` also select the runner.
