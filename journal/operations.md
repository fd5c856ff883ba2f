# The registry, enrolment, billing and the admin port

## Where tenants and revocations live

Keys were in each router's file, so a revocation needed an edit and a reload on 150 machines, and an
old file brought a key back.

| Option | Verdict |
|---|---|
| One global registry | Rejected: it would be the only thing that all metros depend on |
| A key for each tenant, key and home, plus a version key | Not built: a router would page through it after each change and could see half of one |
| **One value for each metro, replaced by compare-and-swap** | Chosen. A poll is a transaction conditioned on the known revision, which returns no value unless it changed |

The price is that a change rewrites and decodes everything. CPU time on SQLite, one run on a busy
32-core AMD EPYC VM, with two keys for each tenant:

| Keys | Stored | Each router, after a change | The router that makes it | Poll without a change |
|---|---|---|---|---|
| 100 | 4 KB | 0.03 ms | 1.8 ms | 1.0 ms |
| 2,000 | 74 KB | 0.6 ms | 4.9 ms | 0.9 ms |
| 20,000 | 733 KB | 8 ms | 32 ms | 0.9 ms |
| 25,000 | 916 KB | 21 ms | 59 ms | 1.1 ms |

So the value is capped at 1 MiB. Two polls a second cost 0.2% of a core when each is a round trip of its
own, and under load a poll joins a batch. A request still does one hash and one dictionary look-up.

Metros are kept alike by the command, which sends one idempotent change to each. The key is generated by
the command and only its hash is sent, which is what makes a retry and several metros possible.

## Revoking a home

The first plan compared a certificate's issue time with the time of the revocation, so that an ID could
enrol again. That has a race: a renewal at a router that has not yet seen the revocation yields a newer
certificate. It also depends on clocks. Revocation is therefore permanent for the ID, and the issue time
left `Identity`. For the same reason, `home revoke` refuses an ID that no router has seen.

## Who signs homes

| Option | Verdict |
|---|---|
| New messages on the link | Fits renewal, but a home that enrols has no certificate for that port |
| A separate service | One more component to run and to keep available |
| **An optional HTTPS port on some routers** | Chosen. Those routers hold the authority's key, which is the main weakness: an intermediate authority limited to one metro's homes would be better |

The token carries the authority's whole certificate and has about 630 characters. A fingerprint would be
shorter, but needs an unverified connection first. The token is bound to the first public key that
redeems it, so a lost answer does not spend it.

Renewal imports aiohttp and cryptography, and an agent with `enrolment_addresses` had 53 MB resident
against 31 MB without. They are imported only then, so the watchdog does not pay. Homes of `up` and
`bench` get new certificates at every start and do not renew, so **their memory figures are without it**.

## Exporting usage

Acknowledging first loses records in a crash, and appending first repeats them. A checkpoint with the
file's length and the cursors makes the append repeatable. Reading from a cursor whose batches were
deleted would skip them silently, so the endpoint checks the start of the backlog after the read.

## What testing found

- aiohttp logs a malformed request by quoting the offending line. A key with a control character after
  it reached the log. Routers now drop those records.
- Varying the example files showed two silent misreads. Without `advertised_link_address`, a router told
  homes to dial 0.0.0.0. With `metro = "Denver"` and a certificate for `denver`, it took every home for a
  neighbour's. Both now stop the router, as does `api_key_path` without a certificate, which served plain
  HTTP.
- Writing the guide showed that a new metro had no way to learn existing keys or revocations, hence
  `registry copy`.

The guide was followed from a clean directory and a fresh installation, with all machines on loopback and
the units' commands run by hand. The units passed `systemd-analyze verify` apart from the missing
installation path, and the alert rules `promtool check rules`. Neither has run under systemd or Prometheus.

## Homes' certificates

The token contains the authority's certificate, so the home sends the token to no other server. The
private key never leaves the home. Enrolments, renewals, drains and revocations need the object store.

The agent replaces its key and certificate after a third of their 90 days, at one of its
`enrolment_addresses`, without closing a link. It installs only a certificate that is valid by its own clock. `node status` names
the cause of a failed renewal, and `HomeCertificatesExpiring` fires 14 days ahead. After a repair, restart the agent to clear it. A certificate can still be renewed for 30 days
after it expires. After that the home needs a new token.

One ID is one machine. Enrolment is refused while a machine is linked under that ID, and a certificate stops working once a later one
for its ID has been used, in neighbouring metros too. A refused home dials less and less often, down to once in 5 minutes.
