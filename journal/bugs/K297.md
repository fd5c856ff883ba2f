# K297: An empty prompt is billed the completion tokens of the slot's previous request

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
