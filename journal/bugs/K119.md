# K119: A waiting request stayed at a router that could not place it

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Its owner had no link to the only idle home. The request waited while other routers started new work there.

**Cause:** Only the loss of a running attempt's link led to a transfer.

**Fix:** Every 2 s, a router with requests that have waited since its last check asks a random peer for its GPUs with free slots. For each slot of a
home to which it has no link itself, it hands over one suitable request. A request therefore changes owner only toward capacity that its owner lacks,
and at most once in 2 s.

**Test:** `tests/simulator/test_adoption.py::test_waiting_request_goes_to_a_router_that_reaches_an_idle_home`

**Cost:** One call between routers every 2 s while requests wait. The request waits 2 to 4 s first, and longer if few routers reach the home. A flex
backlog moves by at most 64 requests in 2 s.

**Failed attempts:** None.
