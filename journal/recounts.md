# A bill is at most the router's own count

**Problem.** A home reports the token counts, and is paid by them. The router accepted any count up to one token for each byte, and audits sampled only plain requests, with a tolerance of 15% ([K15](bugs/K15.md)).

**Decision.** Before it commits an outcome, the owner counts the prompt's and the output's texts, and bills the lower of that and the claim. It uses the catalogue's tokenizer, in the child process that audits already had.
The router renders no chat template, so a prompt gets 48 tokens, 5 for each message, 128 for tools and 600 for each medium. An output gets 1, 16 for each call, and 4 for reasoning.
A home can claim those allowances, and an honest home's larger template, large image or unsent reasoning is not billed.

The reply's `usage` stays the engine's, unless it is impossible. Clients use it to manage their context, so it must not fall with an estimate. A record that is lower has `is_estimated`.

Without a tokenizer, or if that takes over 250 ms, the count is [the placement's estimate](prompt-estimates.md), with 16 more tokens for an output.

| Bound without a tokenizer | Why not |
|---|---|
| The count of words, which is never too high | Every honest bill for prose would fall by about a quarter |
| 1.5 times the estimate, which is hardly ever too low | A home could add 74% to prose |
| The number of events or their bytes | The home chooses both |

**Cost.** With a tokenizer, a stream's last chunk waits for the count. A partly delivered stream is still billed by the home's running counts, up to the limit for the whole output.
