"""Stores the credential with which a batch's lines are submitted.

A key of which the registry has only the hash proves itself to other metros in plain text. It is
encrypted with a secret in the journal, so that neither the bucket nor a backup alone reveals it.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hearthline.registry.key_proofs import KeyProof
from hearthline.router.batches.records import Batch, Parts, QueueEntry
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import ABSENT, Store, Transaction

_SECRET_BYTES = 32
_NONCE_BYTES = 12


async def build_queue_entry(
    batch: Batch, input_parts: Parts, proof: KeyProof, journal: Store, runtime: Runtime
) -> QueueEntry:
    if not proof.api_key:
        return QueueEntry(batch, proof, input_parts=input_parts)
    cipher, nonce = await _load_cipher(journal, runtime), runtime.generate_secret(_NONCE_BYTES)
    encrypted = nonce + cipher.encrypt(nonce, proof.api_key.encode(), None)
    return QueueEntry(batch, KeyProof(proof.key_hash), encrypted, input_parts)


async def restore_key_proof(entry: QueueEntry, journal: Store, runtime: Runtime) -> KeyProof:
    """Return the proof of the batch's API key.

    If the journal has lost its secret, the result is valid only in this metro.
    """
    if not (encrypted := entry.encrypted_api_key):
        return entry.key
    cipher = await _load_cipher(journal, runtime)
    try:
        api_key = cipher.decrypt(encrypted[:_NONCE_BYTES], encrypted[_NONCE_BYTES:], None)
    except InvalidTag:
        return entry.key
    return KeyProof(entry.key.key_hash, api_key=api_key.decode())


async def _load_cipher(journal: Store, runtime: Runtime) -> AESGCM:
    key = keys.BATCH_SECRET
    puts = [(key, runtime.generate_secret(_SECRET_BYTES))]
    write = Transaction([(key, ABSENT)], puts, reads=[key], conflict_reads=[key])
    return AESGCM((await journal.transact(write)).entries[0].value)
