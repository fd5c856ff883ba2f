# K301: An Ollama without a chat template can take a healthy GPU's power

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
