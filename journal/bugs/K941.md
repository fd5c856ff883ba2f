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

A prototype limited each home's paid output to a multiple of the other homes' mean for the same tenant, model and prompt size. It ran on the usage of 1,500 simulated requests on 12 homes, with two seeds. The tenant had two system prompts, and answers of 10 or 300 tokens on average.

| Traffic | Limit | Least pay of an honest home | Pay for threefold padding |
|---|---|---|---|
| Lengths independent of the system prompt | 1.25 times | 98% | Up to 162% |
| | 2 times | 100% | Up to 259% |
| One system prompt for each length | 1.25 times | 52% | Up to 300% |
| | 2 times | 82% | Up to 300% |

Prefix affinity sends each kind of prompt to its own homes. So honest homes with the long answers lost up to half of their pay, and the home with the short ones could still pad freely. It was not kept.
