# Usage totals and Parquet

## Problem

`usage report` reads every exported record, at about 5 µs each. A month of 10 billion requests would take about 14 CPU-hours. The goal is a minute.

## Decision

The log's entries are divided into ranges of about an hour. A range's totals and Parquet files are pure functions of its entries, and are created once.
No total is ever added to, so a crash or a second writer cannot count a record twice. A late record is in a later range, whose name lists the hours that it covers.

Each metro's router sums its own month, and the command adds the results. So the operator needs no credentials for the store, and the work grows with a metro, not with the fleet.

| Question | Options | Choice |
|---|---|---|
| Where a range ends | Fixed counts of entries: an idle metro's last range never ends. The first entry of the next hour: the same. A small create-only object | The object |
| A row's names | Tenant, key, home and model together: 2,000 tenants on 400 homes give about as many rows as an hour has records | Two tables, of about 4,400 rows together |
| Daily totals too | By calendar day: a late record would change a finished day. By 24 consecutive ranges, with rows for each day: a pure function again. A period that does not end at midnight UTC reads the hourly totals at its ends | By 24 ranges. A fleet's invoice took 58 to 67 s on three cores without them, and takes 4 s on seven |
| The Parquet library | pyarrow installs 190 MB on every home; arro3 34 MB | arro3 |

arro3 holds the interpreter's lock while it writes: 240,000 records in a thread stopped the event loop for 212 ms. With row groups of 8,192 and a file object whose `write` is Python code, the longest stop was 29 ms.

An hour at 300 requests/s (1.08 million records) takes 10.7 s of CPU time, and gives 38 MB of Parquet and 51 KB of totals. Unpaced, that would saturate the first router for those
seconds every hour, so it pauses for ten times as long. In a real run, that hour raised the router's memory from 216 to 341 MB, where it stayed. Reading a month is not paced.

## Left open

A removed metro's totals stay in the store, but only its own routers serve them. Total its last period before you remove it.

## Objects and timing

After each hour, the metro's first router turns the new entries of its log into one range. No entry is deleted before that.

| Object | Content |
|---|---|
| `parquet/METRO/DATE/NUMBER.parquet` | Up to about 250,000 records, with the export's columns. `finished_at` is a timestamp. `DATE` is that of the latest record, so a day's records can be in later directories |
| `totals/METRO/START-END-HOUR-HOUR` | A range's sums for each hour: by tenant, key, model and service tier, and by home and model |
| `daily-totals/METRO/START-END-HOUR-HOUR` | The same for each UTC day, of 24 ranges. If one is damaged, delete it: the hourly totals then apply |
| `tenant-rows/METRO/NAME` | Each tenant's sums by minute, or by hour for 24 ranges, for its usage queries |
| `ranges/METRO/START` | Where that range ends |

You may delete old Parquet files. Nothing reads them.

`scripts/invoice-benchmark` uses synthetic totals of 30 days, with 2,000 tenants, two models and 400 homes in each metro and hour.
For 10 billion requests in 30 metros, whose routers share seven EPYC cores and the embedded store, the command took 3.7 to 4.1 s in three runs. With S3, add about ten round trips.
