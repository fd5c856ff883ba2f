# K985: Streams that are closed early can cause a final spend refusal far below the limit

**Severity:** availability

**Issue:** For about a minute, a stream that its client closed counts as a whole answer against a spend limit. Many of them gave `x-should-retry: false` at 6% of the limit

**Workaround:** Try again after a minute

**Status:** open

**Found by:** an independent model-run test

**Cause:** The estimate replaces a reservation with the generated tokens, and learns of the smaller bill only from the usage log. The refusal is final by that estimate.

**Failed attempts:** None.
