# Revoking credentials, and the fleet file

**Problem.** A removed router rejoined with its old files and created a working API key. The root's key was on two public machines of
each metro, and a metro took about 113 commands.

| Decision | Options | Why |
|---|---|---|
| A list that the root signs, in a file, passed on over links | Entries in the registry; short lifetimes; X.509 CRLs | A stolen router can write the registry, so it could have revoked all others permanently. Short lifetimes need the root online. OpenSSL's CRL check needs a current CRL from every issuer, and depends on clocks |
| The registry records each home certificate's fingerprint | Revoke every certificate of the issuer; compare serial numbers; two certificates for each home | The first is an outage for up to a whole metro. A thief can copy a serial number. Homes of 0.6.0 can hold only one certificate |
| etcd's CRL file, and one restart of each member | The CRL alone; etcd's name filter; a new journal authority | etcd checks the CRL only at a handshake, and routers keep their connections. The name filter breaks its JSON gateway. A new authority takes three rolling restarts |
| The root of 0.6.0 is signed again with its own key | Require a new root first | Its certificate has path length 0, which forbids issuers. Homes of 0.6.0 cannot learn a new root, but they verify only routers, which the root still signs directly |
| TLS ends at HAProxy, in HTTP mode | TCP mode | A kept-alive connection's next request can go to another router |
| `--revoke` only for a machine that has left the file | Revoke and reissue in one run | The next push would give the stolen machine its new credentials |

These were decided by reasoning; only the chosen designs were built.

**Traps.** A name constraint covers only the start of a subject. The parser took the last `OU`, so an issuer could have appended `OU=router`;
it now takes the first. A router's journal credential could call a supervisor's `/restore`, and read the peer port's secret from `/exchange`,
which would have outlived its revocation. Those routes now need a replica's credential.

**Measured,** once each, on real processes over loopback, with the load average between 30 and 60.

| Run | Result |
|---|---|
| One of three routers is revoked while it runs, under eight clients without retries | A home closed its link after 0.2 s, and three replicas had restarted after 8.1 s. 461 streams completed, with every first token within 0.1 s. One stream through the entry restarted |
| The journal's authority is replaced under two clients, with three rolling restarts | No error |
| `generate` for 159 machines and 252 routers | 13 s; 2.7 s when nothing changes |

Under real systemd, in a virtual machine, `home install` first removed the units of a server on the same machine. Each kind now has its own record.

## The trust list, and a stolen router

The **trust list**, `trust.json`, names the trusted roots and the revoked certificates. A root signs it, so it may come from anywhere.
Routers and replicas read it from `credentials_directory` within a second. Routers pass it to each other and to homes, which store it.
Replicas pass theirs to each other and to routers. So it also reaches a machine that a push missed. Routers also add it to the registry, which keeps every revocation. A router keeps both lists in its `witness_directory`.

To close its journal connections, each replica restarts etcd while the others are a majority. With one of three replicas down, it restarts after 5 s, which stops writes meanwhile.
If the revoked machine was a replica, all restart at once to replace the secret of etcd's peer port, which stops writes for 2 to 4 s.

| Until its revocation, a stolen router can | It cannot |
|---|---|
| Read, change and answer its own metro's requests, including forwarded ones, and its archive | Read or change another metro's journal or archive |
| Act for the tenants of the keys in step 3 | Submit, read, cancel or delete another tenant's requests in another metro |
| Disturb idempotency keys in every metro, so that a keyed request is refused or runs twice. Misreport use, so that a limit refuses too early or too late | Change tenants, keys, models or forwarding |
| See what a `read` token shows, and the names of all objects | |

A router that forwards a call proves that a client has sent it the API key. `key create` and `key rotate` register a public key for that, which is derived from the API key.
The proof names the forwarding metro, so the metro that checks it cannot use it.

A key from `--key-hash`, from a router's file or from an earlier release has no public key. Its proof is the key itself, which the other metro's router then sees. Rotate such keys when you can.
An unfinished batch keeps its proof in the object store, and such a key encrypted with a secret in the journal.

`[enrolment] authority_directory` also accepts the root's directory, which needs no `sign-tokens`, but a thief of that router then controls the fleet. A certificate is valid from 5 minutes before its issue.
