# Confining a stolen router

## Problem

A metro believed whichever router named a tenant ([K622](bugs/K622.md)). The fix had three constraints: no public-key operation for each request,
keys of which only a hash is stored must keep working, and a revocation must cut no accepted request.

## Decision

Each call between metros carries a `KeyProof`. It is a signature of the calling metro's name, by an Ed25519 key that derives from the API key.
TLS authenticates the caller's metro, so the proof needs no time or nonce, and both ends cache it.

| Question | Choice | Rejected, and why |
|---|---|---|
| The proof | That signature | The API key, or any other preimage: forwarding spreads a tenant over all metros, so one thief would soon hold every active key. A preimage for each metro needs a verifier for metros that do not exist yet |
| Keys with only a hash | The key itself, which is stripped before a call goes on to another router | A router registers the public key at the first use: a thief registers its own for each unused key. Two metros attest it: sound, but two log entries for each key, and the key still travels until then |
| Later calls of an accepted request | The same proof. The registry keeps a revoked key's tenant and public key, for reads, receipts and abandons only | A token for each request needs a secret that outlasts restores, or a journal read for each receipt. The request ID alone: voters learn the IDs of keyed requests |
| An owner finds a repeat in a third metro | `CHECK_CLAIM`, which needs no proof and returns no text. The entering router then reads the request itself | A proof that can be passed on is one that a thief can use |
| Replies of another metro | They must name the tenant and the request of the call | The first version checked only calls. A thief that was also a customer could answer its own call with a victim's ID, which the entering router then read from its own metro |
| Other methods between routers | Only from the same metro, unless marked `is_fleet_wide` | Any router could call any method, and so spend a tenant's rate limit or merge a roster |
| The shared list of voters | Each metro signs its own settled version with a router's key, and undoes what no correct metro writes | An operator's signature: none is present when a metro settles. Reading each metro's own copy: the policy forbids that. Asking each metro: one that is down would block the others |
| The object store | A generated policy for each metro. Listing stays open for the whole bucket | A condition on the listed prefix: S3 answers 403 for an absent object unless the caller may list it, and we could not test that condition on Amazon S3 |

## Measurements

On one shared core, best of five: a cached proof takes 0.9 us to create and 0.2 us to verify. The first of each key and metro takes 112 us and 164 us.

## What remains

[K810](bugs/K810.md). A router also keeps the right to read a tenant's requests by ID with a key that it has seen, after that key's revocation and until its own.
