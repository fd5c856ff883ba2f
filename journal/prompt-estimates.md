# A prompt's size and fingerprints without a tokenizer

Four bytes to a token was a third of a table's size, so such prompts were promised deadlines that they missed. Counting five classes of
bytes needs one `bytes.translate`. The weights are a rounded least-squares fit to SmolLM2's tokenizer, on 8 KB samples of files from a
Debian machine. The weight of non-ASCII bytes was not fitted, since the samples had too few. The table has samples that the fit did not use.

| Median of estimate / true count | Prose | Markdown | Python | C | JavaScript | JSON | CSV | Logs | Hashes | German | Russian | Chinese |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Bytes / 4 | 1.16 | 0.84 | 0.92 | 0.74 | 0.52 | 0.69 | 0.31 | 0.44 | 0.37 | 0.69 | 0.63 | 0.49 |
| Classes of bytes, at least bytes / 4 | 1.16 | 0.97 | 1.05 | 0.95 | 0.79 | 1.00 | 0.95 | 0.89 | 0.70 | 0.71 | 0.97 | 0.76 |

That tokenizer has one token for each digit. For one that groups digits, tables are overestimated; no such tokenizer was measured.

Fingerprints existed only at the ends of messages. They now also lie at round offsets near the end of the longest message, an eighth of
a power of two apart. A fixed grid would need dozens, and a router of release 0.6.0 accepts only eight. On eight real homes:

| | Release 0.6.0 | Now |
|---|---|---|
| Cache hits of 20 for a 5,000-token document with a changing question, or ending in a timestamp | 4 to 12 | 20 |
| One document six times, each with its own `cache_salt` | One GPU; up to 6.2 s | All within 1.4 s |
