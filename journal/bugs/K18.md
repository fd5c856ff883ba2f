# K18: Format 1 ignored `store: false`

**Status:** removed. What remained existed only in a live journal of format 1.

**Found by:** the project's records.

**Symptom:** Until the switch to format 2, such a text was kept for the whole retention, and a completed stream that its client closed was
not billed.

**Cause:** Both used values that routers of 0.6.0 cannot read.

**Fix:** A bill is a value of its own, which no fetch, cancel or delete rewrites.

**Cost:** Two keys for each such request for about a minute. While a router of 0.6.0 runs, every other router looks for due texts.
A closed stream takes one more commit.

**Failed attempts:** None.
