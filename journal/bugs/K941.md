# K941: A home that pads its answers is paid for that

**Status:** partly fixed

**Rank:** 1

**Issue:** A modified agent is paid for text with which it pads its answers

**Workaround:** Turn audits on, and review `payout report`

**Found by:** the design's review

**Symptom:** A modified agent could answer only the availability probes, or pad its answers, and was paid.

**Cause:** A probe had its own tenant, and its answer was not checked. Pay counts the text that a home returns.

**Fix:** A probe has a customer's tenant, and includes one of the model's canaries, whose answer must be right. A GPU that loses three customers' attempts in a row earns no idle pay until it completes one.

**Why it remains:** No router can tell padding from an answer. A modified agent can sample again until an answer is long, or suppress the end token. An honest home can return the same text, so a rule that pays less for that text also underpays honest homes.
Even a second run with the model's weights gives only a probability, and a router has neither weights nor a GPU. Only statistics over many answers can show it, which audits sample. Padding is paid up to `max_tokens`, the model's context and the request's total bill ([K1001](K1001.md)).
A request whose client receives nothing is not billed, but its home has done the work and is paid. A homeowner can send such requests, though not choose their home.

**Test:** `tests/ledger/test_observations.py::test_gpu_that_passes_probes_and_fails_customers_is_unpaid_until_it_serves_one`, `tests/router/test_recounts.py::test_padding_is_not_paid`

**Failed attempts:** Counting with the model's tokenizer ended the pay for claimed tokens without text, but real text passes it. Replaying customers' prompts would disclose them to further homes.
