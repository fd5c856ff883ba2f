# K393: Delivered `store: false` text was outside its tenant's share

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One tenant's long answers filled a journal of 4 MiB to 88%, and another tenant got 503.

**Cause:** The text stopped counting at its delivery, but stays for another 65 s.

**Fix:** A delivery moves it to a ledger with a lifetime of 80 s, which is part of the share.

**Test:** `tests/journal/test_space.py::test_delivered_unstored_text_counts_until_its_erasure`

**Cost:** If another router deletes a delivered text, it counts until it has decayed.

**Failed attempts:** None.
