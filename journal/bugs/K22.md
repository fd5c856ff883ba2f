# K22: The dashboard forgot a dead router when all routers restarted

**Status:** fixed

**Found by:** the project's records

**Symptom:** A crashed router was no longer a problem after the others had restarted together.

**Cause:** The roster was only in the routers' memory.

**Fix:** A polling router merges the roster with a copy in the journal whenever it has changed, and so does a router that stops or forgets another.

**Test:** `tests/operations/test_fleet_view.py::test_crashed_router_is_still_a_problem_after_all_others_restart`

**Cost:** One key, which needs format 2. A restored backup also restores its roster, so a router that was removed since may need `status --forget`.

**Failed attempts:** None.
