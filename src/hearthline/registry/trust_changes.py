"""The changes that decide who may sign. A root has signed them, so anyone may append one."""

import hashlib
from collections.abc import Sequence
from typing import TypeAlias

import msgspec
from cryptography import x509

from hearthline.protocol.pki.certificates import verify_signatures
from hearthline.protocol.pki.trust import TrustList
from hearthline.registry.changes import Author, BaseChange
from hearthline.registry.state import CURRENT, Registry, RegistryError, SignerList, Trust


class _RootChange(BaseChange, frozen=True):
    def check_author(self, author: Author) -> None:
        pass


class StartLog(_RootChange, frozen=True):
    """Names the fleet's roots. Only the first one has an effect."""

    authority_pem: str

    def apply(self, registry: Registry, author: Author) -> None:
        try:
            x509.load_pem_x509_certificates(self.authority_pem.encode())
        except ValueError as error:
            raise RegistryError(f"`authority_pem` is invalid: {error}") from error
        registry.trust.add_value(CURRENT, Trust(self.authority_pem))


class PublishTrustList(_RootChange, frozen=True):
    """Revocations accumulate, so a list from a restored backup of the authority undoes none."""

    content: bytes

    def apply(self, registry: Registry, author: Author) -> None:
        trust_list, trust = _decode_trust_list(self.content), _get_trust(registry)
        is_newer = trust_list.version > trust.version
        if not is_newer and all(n in registry.revoked_serial_numbers for n in trust_list.revoked):
            return
        _verify_root_signature(trust_list.signatures, trust_list.encode_signed_fields(), trust)
        for serial_number in trust_list.revoked:
            registry.revoked_serial_numbers[serial_number] = True
        if is_newer:
            registry.trust[CURRENT] = Trust(trust_list.authorities, trust_list.version)
            for name, content in list(registry.trust_lists.items()):
                if set(_decode_trust_list(content).revoked).issubset(trust_list.revoked):
                    registry.trust_lists[name] = None
        registry.trust_lists[hashlib.sha256(self.content).hexdigest()] = self.content


class PublishSignerList(_RootChange, frozen=True):
    signer_list: SignerList

    def apply(self, registry: Registry, author: Author) -> None:
        if not registry.signer_list or self.signer_list.version > registry.signer_list.version:
            fields = encode_signed_fields(self.signer_list)
            _verify_root_signature(self.signer_list.signatures, fields, _get_trust(registry))
            registry.signer_lists[CURRENT] = self.signer_list


TrustChange: TypeAlias = StartLog | PublishTrustList | PublishSignerList


def encode_signed_fields(signer_list: SignerList) -> bytes:
    versions = signer_list.version, signer_list.import_version
    return msgspec.msgpack.encode(("hearthline signer list", *versions, signer_list.signers))


def _get_trust(registry: Registry) -> Trust:
    if not (trust := registry.trust.get(CURRENT)):
        raise RegistryError("the log names no root")
    return trust


def _decode_trust_list(content: bytes) -> TrustList:
    try:
        return msgspec.json.decode(content, type=TrustList)
    except (ValueError, RecursionError) as error:
        raise RegistryError(f"the trust list is invalid: {error}") from error


def _verify_root_signature(signatures: Sequence[bytes], content: bytes, trust: Trust) -> None:
    try:
        verify_signatures(signatures, content, trust.authority_pem)
    except ValueError as error:
        raise RegistryError(f"the list is not signed by a root of the registry: {error}") from error
