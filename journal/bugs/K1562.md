# K1562: Late refusals and late starts in published runs

**Status:** fixed

**Rank:** 3

**Found by:** a model-run review of the records of 0.9.0

**Symptom:** In one run of `assistants`, which shared its disk with another, 12 refusals with 503 came later than P4's 1.8 s.

**Cause:** A keyed call with a long deadline waits up to 1.5 s for its commit. It then waited without a limit for the lookup of its key, in the same stalled journal.
The run's records are gone, so this is inferred: its long prompts have such deadlines, and eight simulations of that scenario with random stalls of the journal gave seven such refusals. Six real runs on an idle disk gave none.
The 19 late starts of the run `spike` match [K1900](K1900.md), and came from starved agents ([K1060](K1060.md)).

**Fix:** That refusal uses the lookup only if it has ended. Those simulations then had a slowest 503 of 1.69 s, against 1.98 s.

**Test:** `tests/simulator/test_refusal_times.py::test_keyed_calls_with_long_deadlines_are_refused_in_time_while_the_journal_stalls`

**Cost:** A repeat whose lookup is that slow gets 503 instead of its request, and must be sent again.
