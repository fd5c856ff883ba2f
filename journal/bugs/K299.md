# K299: `logprobs` of multibyte text are incomplete or wrong

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
