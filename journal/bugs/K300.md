# K300: An exit during a cut leaves the owner's llama-server suspended

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
