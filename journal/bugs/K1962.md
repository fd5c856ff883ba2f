# K1962: A forwarded request failed if its owner died just before the confirmation

**Status:** fixed

**Found by:** a model-run trace of the unclean streams in a simulation of `site-loss.toml`. They got 503 after 1 s, and ran again.

**Cause:** The entry asked another router to confirm the request, but did not name the router that it had lost. So that one waited for the owner's session to end.

**Fix:** The query names the lost routers, as a stream's does, and its receiver adopts the request at once.

**Test:** `test_request_whose_owner_dies_before_the_confirmation_is_confirmed_by_its_adopter` in `tests/simulator/test_sites.py`.
