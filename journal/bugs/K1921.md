# K1921: A run is valid although a process of homes is saturated

**Status:** fixed

**Rank:** 3

**Found by:** a comparison of values for `--homes-per-process`

**Symptom:** In a spike on 40 homes, one process of agents gave a goodput of 47/s and 14 late starts, and two gave 63/s and none. Both runs were valid.

**Cause:** Only cores were checked. The process used 0.80 of a core and waited for one for another 0.14, while other cores were idle.

**Fix:** `bench` and `fleet` call a run invalid if a process of agents, engines or panels is runnable for over 90% of 5 s.

**Test:** `tests/testbed/test_saturated_cores.py::test_saturated_process_of_homes_invalidates_the_run`
