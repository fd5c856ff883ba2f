# K1073: A large batch makes chat late, and more so on a busy disk

**Issue:** While a large batch runs at the peak load, about 0.3% of chat streams are late, against 0.15% without it. On crowded cores a compaction can delay commits by 0.4 s

**Workaround:** Give each replica cores and a fast disk of its own

**Status:** open

**Rank:** 3

**Found by:** `scripts/soak scenarios/soak.toml --scale 0.5`

**Symptom:** In release 0.9.0, 1.4% of the streams were late on a tmpfs and 3% on one disk, and every 30 s commits took 0.3 to 1.5 s. One run of 85 s with the changes below had 0.28%. The hour has not been repeated.

**Cause:** Three causes are removed: [long batches of a compaction](../compaction.md#stalls-under-a-large-batch), [a queue of lines for each feeder](../batches.md#the-queue-in-the-journal), and [the price of interrupting a line](../flex.md#long-prompts-beside-a-batch), which kept long prompts from the fastest GPUs.
The first phase of a compaction remains, and long prompts still share the fastest GPUs with more chat than without a batch.

**Test:** `test_several_feeders_queue_under_one_line_for_each_slot_in_the_journal` and `test_only_a_long_prompt_interrupts_flex_work_for_a_faster_gpu` cover the last two changes. The latter's long prompt gets the fast GPU with 16 of 16 seeds, and with 13 without the fix. It first sent a background request, whose cost has no term for lateness, so that noise decided it.
The expected failure is `test_long_prompt_starts_in_time_after_short_ones` in `tests/simulator/test_flex_queue.py`.

**Failed attempts:** Batches of 4,000 keys, etcd's `array` free list, and a price on fast GPUs for short prompts. The entries above have the figures.
