# K296: On llama-server, an empty prompt lets timing reveal another tenant's cached prompt

**Status:** open

**Found by:** an independent model-run test, which repeated it with a passing control.

**Fix and test:** None was tried, for lack of time.
