# K523: the grammars of formats changed valid values

**Severity:** wrong

**Issue:** On llama-server and Ollama, the grammar changes a `time` or `date-time` whose fraction has more than 9 digits, or [in a few cases](../../journal/bugs/K523.md) other than 3, and a leap second outside UTC

**Workaround:** Use a `pattern` instead of the `format`

**Status:** partly fixed

**Found by:** an independent model-run test on real engines. Except for times, it was never released.

**Symptom:** With 200, the `email` `sean.o'brien@acme.com` became `sean.o.brien@acme.com`, an `ipv6` lost a group, and `PT1H5S` became `PT1H5M`. The `hostname` `db01` ran to the token limit.

**Cause:** The formats' patterns allowed only a subset of the valid values, so the model had to write another.

**Fix:** All nine formats were compared with their checks.

| Format | The grammar now also allows |
|---|---|
| `email` | Every character of an atom, a quoted local part, any hostname, and an IPv4 or IPv6 literal |
| `hostname` | Upper case, a single label, consecutive hyphens, and any last label |
| `ipv6` | Every form of RFC 3986 |
| `duration` | A skipped unit, as ISO 8601 does but RFC 3339 does not. So does the check |
| `time`, `date-time` | A fraction of 1 to 9 digits, and a leap second in UTC |
| `date`, `ipv4`, `uuid` | Nothing |

Still open, as in 0.7.0: a time cannot have a longer fraction, a leap second with another offset, or a lower-case `t` or `z`. A fraction has exactly 3 digits where the engine's own rule applies: in tools with raw arguments or on an engine that fails K357's probe, and after about 70 times in a `response_format` that is not enforced. Neither the grammar nor the check has the year 0000.

**Test:** `tests/node/test_open_schemas.py` for schemas that are not enforced, and `tests/node/test_format_grammars.py`. Both real engines returned each of its 20 values unchanged. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** A model that would omit a time's offset can write 9 zeros before it, instead of 3. The grammars are larger. A `response_format` can have 101 fields of `ipv6` instead of 288, 230 of `email` instead of 338, 299 of `date-time` instead of 369, and 393 of `time`. On an engine that fails [K357](K357.md)'s probe, a strict call with a `time` is withheld until it is checked.

**Failed attempts:** With fractions of up to 18 digits, SmolLM2 wrote 18 zeros where it would have omitted the offset, so without a limit it would probably never end.
