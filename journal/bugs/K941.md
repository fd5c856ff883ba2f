# K941: A home that recognises probes is paid for availability without serving customers

**Severity:** limit

**Issue:** A modified agent is paid if it answers only availability probes, or pads its answers

**Workaround:** Turn audits on, and review `payout report`

**Details:** A modified agent can answer only the availability probes, or pad its answers, and is paid for that.

**Status:** open

**Found by:** the design's review. No test shows it.

**Cause:** A probe's reservation looks like a short stream's, but its prompt is random words and its answer is not checked. Such a home must still pull short streams, and each grant that it fails lowers its reputation, which suspends its availability.

Padding is paid only up to `max_tokens`, the model's context and the request's total bill ([K1001](K1001.md)). Without `max_tokens` and a catalogue's `context_tokens`, the bound is the output's 4 MiB.
A request whose client receives nothing is not billed, but its home has done the work and is paid. A homeowner can send such requests, though not choose their home.

**Failed attempts:** None. Replaying customers' prompts would disclose them to further homes.
