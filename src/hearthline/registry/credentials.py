"""What a router and an operator's command need in order to write the log."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthline.protocol.files import update_private_file
from hearthline.protocol.pki.authority import (
    AUTHORITY_KEY_FILE,
    Authority,
    read_certificate,
    read_key,
)
from hearthline.protocol.pki.certificates import verify_signatures
from hearthline.protocol.pki.credentials import CREDENTIAL_FILE, hash_secret
from hearthline.protocol.pki.trust import TrustList, TrustStore, derive_token_serial_number
from hearthline.registry.entries import (
    create_certified_key,
    derive_signing_key,
    is_signed,
)
from hearthline.registry.publisher import RouterCredentials
from hearthline.registry.state import FIRST_IMPORT_VERSION, Scope, Signer, SignerList
from hearthline.registry.trust_changes import encode_signed_fields

SIGNERS_FILE = "signers.json"

_ACCESS_TOKEN_PREFIX = "hls-"


class FileCredentials(RouterCredentials):
    """The credentials in a router's `credentials_directory`. Raises `OSError` or `ValueError`."""

    def __init__(
        self, directory: Path, trust: TrustStore, issuer_directory: Path | None = None
    ) -> None:
        key = create_certified_key(
            read_key(directory / CREDENTIAL_FILE), read_certificate(directory)
        )
        root_key = None
        if issuer_directory and (issuer := Authority.load(issuer_directory)).is_root:
            private_key = read_key(issuer_directory / AUTHORITY_KEY_FILE)
            root_key = create_certified_key(private_key, issuer.certificate)
        super().__init__(key, trust.authority_pem, read_signer_list(directory), root_key)
        self._directory = directory
        self._trust = trust

    def reload_signer_list(self) -> None:
        self.signer_list = read_signer_list(self._directory)

    def list_trust_lists(self) -> list[bytes]:
        return [*self._trust.earlier_lists, self._trust.content] if self._trust.content else []

    def list_rotations(self) -> Sequence[bytes]:
        content = self._trust.content
        return msgspec.json.decode(content, type=TrustList).rotations if content else ()

    def merge_trust_list(self, content: bytes) -> None:
        self._trust.merge_list(content)


def read_signer_list(directory: Path) -> SignerList | None:
    path = directory / SIGNERS_FILE
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=SignerList)
    except FileNotFoundError:
        return None
    except ValueError as error:
        raise ValueError(f"{path}: {error}") from error


def write_signer_list(directory: Path, signer_list: SignerList) -> None:
    content = msgspec.json.format(msgspec.json.encode(signer_list))
    update_private_file(directory / SIGNERS_FILE, content + b"\n")


def build_signer(name: str, scope: Scope, token: str) -> Signer:
    return Signer(name, scope, hash_secret(token), derive_signing_key(token).signer)


def sign_tokens(
    authority: Authority,
    tokens: Mapping[str, tuple[str, Scope]],
    wall_time: float,
    *,
    allows_import: bool = False,
) -> SignerList:
    """Return the authority's signer list for `tokens`, which maps each to its name and scope.

    The list is stored in the authority's directory, and reused while it is correct.
    """
    signers = tuple(build_signer(name, scope, token) for token, (name, scope) in tokens.items())
    for signer in signers:
        if authority.is_number_revoked(derive_token_serial_number(signer.token_hash)):
            raise ValueError(f"the admin token {signer.name} was revoked; create a new one")
    previous = read_signer_list(authority.directory) or SignerList(0, FIRST_IMPORT_VERSION, ())
    if previous.signers == signers and not allows_import and _is_signed_by(previous, authority):
        return previous
    # With the time, a list from a restored backup of the directory is still the newest.
    version = max(previous.version + 1, int(wall_time))
    unsigned = SignerList(version, version if allows_import else previous.import_version, signers)
    signatures = authority.sign_content(encode_signed_fields(unsigned))
    write_signer_list(authority.directory, signer_list := replace(unsigned, signatures=signatures))
    return signer_list


def derive_access_token(admin_token: str, metro: str) -> str:
    """Return a stand-in for `admin_token` that signs nothing, and opens only `metro`'s routers."""
    key = derive_signing_key(admin_token)
    signature = key.sign_content(_encode_access_claim(metro))
    return f"{_ACCESS_TOKEN_PREFIX}{key.signer.hex()}-{signature.hex()}"


def verify_access_token(token: str, metro: str, signer_list: SignerList | None) -> Signer | None:
    public_key, _, signature = token.removeprefix(_ACCESS_TOKEN_PREFIX).partition("-")
    try:
        signer = signer_list.find_signer(bytes.fromhex(public_key)) if signer_list else None
        claim = _encode_access_claim(metro)
        is_valid = signer and is_signed(signer.public_key, bytes.fromhex(signature), claim)
    except ValueError:
        return None
    return signer if is_valid else None


def _encode_access_claim(metro: str) -> bytes:
    return f"hearthline admin access\0{metro}".encode()


def _is_signed_by(signer_list: SignerList, authority: Authority) -> bool:
    try:
        fields = encode_signed_fields(signer_list)
        verify_signatures(signer_list.signatures, fields, authority.certificate_pem.decode())
    except ValueError:
        return False
    return True
