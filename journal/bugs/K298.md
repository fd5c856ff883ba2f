# K298: A strict schema's `date`, `date-time` or `email` format can be violated with a 200

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
