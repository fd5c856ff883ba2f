# K810: What a stolen router can still do in other metros

**Severity:** limit

**Issue:** A stolen router can learn API keys that have no public key, and disturb any metro's idempotency keys and limits

**Workaround:** Rotate such keys, and [revoke the router](../../docs/credentials.md#revoke-a-machine)

**Details:** Until it is revoked, a stolen router learns the API keys without a public key whose requests its metro runs, and can make a keyed request of any metro fail or run twice. It can also make a limit of any tenant refuse too early or too late.

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the design of K622's fix

**Why it remains:** A metro that knows only a key's SHA-256 can verify nothing but the key itself, short of a zero-knowledge proof of that hash. No router may register a public key for it, because a thief would register its own.

Idempotency keys are decided by two votes of three metros, and by a list of voters that every metro writes. That tolerates a metro that is down, but not one that lies.
Tolerating one liar needs four voters, three votes and a signature on each, for every keyed request.

A metro's reports of use cannot be verified either: it can forge the usage records behind them. The limits themselves stay as they were set.

**Failed attempts:** None was built. [The design](../stolen-routers.md) has the rejected options.
