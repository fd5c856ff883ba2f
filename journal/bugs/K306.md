# K306: An empty last assistant message puts the role's name in llama-server's answer

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
