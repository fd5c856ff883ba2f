# K941: A home that recognises probes is paid for availability without serving customers

**Severity:** limit

**Issue:** A modified agent can answer only the availability probes, or pad its answers, and is paid for that

**Workaround:** Turn audits on, and review homes with many available hours and few tokens in `payout report`

**Status:** open

**Found by:** the design's review. No test shows it.

**Cause:** A probe's reservation looks like a short stream's, but its prompt is random words and its answer is not checked. Such a home must still pull short streams, and each grant that it fails lowers its reputation, which suspends its availability.

**Failed attempts:** None. Replaying customers' prompts would disclose them to further homes.
