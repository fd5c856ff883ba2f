# K371: A turn got 429 through other metros' routers while its parent's metro had no home

**Status:** fixed

**Found by:** a second independent model-run test of [K342](K342.md)'s fix

It is [K365](K365.md), which has the cause, the fix and the test.
