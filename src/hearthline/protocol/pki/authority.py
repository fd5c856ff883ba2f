"""A private certificate authority that issues the directories which `credentials` reads.

authority-key.pem            the key and certificate that sign: a root's, or on a router an issuer's
next-authority-key.pem       a root that is trusted and does not sign yet
previous-authority-key.pem   a root that is trusted and no longer signs
trust.json                   the trust list, from the first revocation or rotation on
issued/METRO/HOLDER/         the certificates of routers, issuers and replicas, for their revocation
"""

import contextlib
import datetime
import hashlib
import secrets
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, Self, TypeAlias

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from hearthline.protocol.files import update_private_file, write_private_file
from hearthline.protocol.link import SERIAL_RANDOM_BITS, Identity, Role
from hearthline.protocol.pki import certificates
from hearthline.protocol.pki.certificates import encode_certificates, is_signed_by
from hearthline.protocol.pki.credentials import AUTHORITY_FILE, CREDENTIAL_FILE
from hearthline.protocol.pki.trust import MAX_REVOCATION_COUNT, TRUST_FILE, TrustList

AUTHORITY_KEY_FILE = "authority-key.pem"
"""The authority's private key and certificate in one file, so that they are created at once."""
CREDENTIAL_LIFETIME = datetime.timedelta(days=365)
RotationStep: TypeAlias = Literal["add", "switch", "retire"]

_NEXT_KEY_FILE = f"next-{AUTHORITY_KEY_FILE}"
_PREVIOUS_KEY_FILE = f"previous-{AUTHORITY_KEY_FILE}"


class Authority:
    """An authority's directory, which issues and revokes certificates.

    Its methods raise `OSError` or `ValueError`.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._key, self.certificate = _read_key_file(directory / AUTHORITY_KEY_FILE)

    @classmethod
    def create(cls, directory: Path) -> Self:
        """Create a root in `directory`, replacing any that is there."""
        _create_root(directory / AUTHORITY_KEY_FILE)
        return cls(directory)

    @classmethod
    def load(cls, directory: Path) -> Self:
        return cls(directory)

    @classmethod
    def load_or_create(cls, directory: Path) -> Self:
        has_authority = (directory / AUTHORITY_KEY_FILE).exists()
        return cls.load(directory) if has_authority else cls.create(directory)

    @property
    def certificate_pem(self) -> bytes:
        return encode_certificates([self.certificate])

    @property
    def is_root(self) -> bool:
        return self.certificate.subject == self.certificate.issuer

    def sign_key(
        self,
        public_key: ec.EllipticCurvePublicKey,
        identity: Identity,
        hosts: Iterable[str] = (),
        lifetime: datetime.timedelta = CREDENTIAL_LIFETIME,
        serial_number: int | None = None,
    ) -> bytes:
        """Return the PEM certificate for `public_key`, followed by an issuer's own.

        `hosts` are the names and IP addresses of a journal replica or of a router's admin port.
        """
        builder = certificates.start_credential(identity, public_key, hosts, lifetime)
        serial_number = serial_number or secrets.randbits(SERIAL_RANDOM_BITS)
        certificate_pem = self._sign_certificate(builder.serial_number(serial_number))
        return certificate_pem if self.is_root else certificate_pem + self.certificate_pem

    def issue_credentials(
        self,
        credentials_directory: Path,
        identity: Identity,
        hosts: Iterable[str] = (),
        holder: str | None = None,
    ) -> None:
        """Write a new key and its certificate. `holder` defaults to the name of `identity`."""
        key = generate_key()
        serial_number = self._select_serial_number(identity, holder or identity.name)
        content = self.sign_key(key.public_key(), identity, hosts, serial_number=serial_number)
        content += encode_key(key)
        path = credentials_directory / CREDENTIAL_FILE
        if identity.role is not Role.NODE:
            self._record_issue(identity.metro, holder or identity.name, path, content)
        self.write_trust_files(credentials_directory)
        write_private_file(path, content)

    def create_issuer(self, output_directory: Path, holder: str, metro: str) -> None:
        """Write an authority that can sign only the homes of `metro`."""
        key, path = generate_key(), output_directory / AUTHORITY_KEY_FILE
        if path.exists() and Authority(output_directory).is_root:
            raise ValueError(f"{path} holds a root's key, which is never overwritten")
        builder = certificates.start_issuer(holder, metro, key.public_key())
        content = encode_key(key) + self._sign_certificate(builder)
        self._record_issue(metro, holder, path, content)
        write_private_file(path, content)

    def renew_root(self) -> None:
        """Give the root a new certificate with its name and key, which its credentials accept."""
        self._check_root()
        _write_root(self.directory / AUTHORITY_KEY_FILE, self._key, self.certificate.subject)
        self._publish_trust_list()

    def write_trust_files(self, output_directory: Path) -> None:
        """Write the public files: the trusted roots and, if there is one, the trust list."""
        authority_pem = encode_certificates(certificate for _, certificate in self._read_roots())
        update_private_file(output_directory / AUTHORITY_FILE, authority_pem)
        if trust_list := self._read_trust_list():
            if trust_list.authorities != authority_pem.decode():  # A rotation was interrupted.
                self._publish_trust_list()
            content = (self.directory / TRUST_FILE).read_bytes()
            update_private_file(output_directory / TRUST_FILE, content)

    def list_roots(self) -> list[x509.Certificate]:
        return [root for _, root in self._read_roots()]

    def list_issued(self, metro: str, holder: str) -> list[x509.Certificate]:
        paths = sorted((self.directory / "issued" / metro / holder).glob("*.pem"))
        return [x509.load_pem_x509_certificate(path.read_bytes()) for path in paths]

    def has_issued(self, certificate: x509.Certificate) -> bool:
        roots = self.list_roots()
        return certificate.subject != certificate.issuer and is_signed_by(certificate, roots)

    def is_revoked(self, certificate: x509.Certificate) -> bool:
        return self.is_number_revoked(certificate.serial_number)

    def is_number_revoked(self, serial_number: int) -> bool:
        trust_list = self._read_trust_list()
        return trust_list is not None and f"{serial_number:x}" in trust_list.revoked

    def revoke_certificates(self, revoked: Iterable[x509.Certificate]) -> None:
        self.revoke_numbers(each.serial_number for each in revoked)

    def revoke_numbers(self, serial_numbers: Iterable[int]) -> None:
        if numbers := [f"{each:x}" for each in serial_numbers if not self.is_number_revoked(each)]:
            self._publish_trust_list(numbers)

    def merge_trust_list(self, path: Path) -> None:
        """Take over the revocations of a list that this authority published, or raise `ValueError`.

        A directory that was restored from a backup lacks the later ones.
        """
        published = msgspec.json.decode(path.read_bytes(), type=TrustList)
        own = self._read_trust_list() or TrustList(0, "", ())
        roots = self.list_roots()
        published_roots = x509.load_pem_x509_certificates(published.authorities.encode())
        is_ahead = published.version > own.version
        if is_ahead and _list_subjects(published_roots) != _list_subjects(roots):
            raise ValueError(
                f"{self.directory} is older than the `rotate-authority` step in {path}; "
                "restore a later backup"
            )
        if is_ahead or not set(published.revoked).issubset(own.revoked):
            fields, roots_pem = published.encode_signed_fields(), encode_certificates(roots)
            try:
                certificates.verify_signatures(published.signatures, fields, roots_pem.decode())
            except ValueError as error:
                raise ValueError(f"{path}: {error}") from error
            self._publish_trust_list(published.revoked, published.version)

    def sign_content(self, content: bytes) -> tuple[bytes, ...]:
        """Return a signature by each root, so that a reader needs to know only one of them."""
        algorithm = certificates.SIGNATURE_ALGORITHM
        return tuple(key.sign(content, algorithm) for key in self.list_root_keys())

    def list_root_keys(self) -> list[ec.EllipticCurvePrivateKey]:
        self._check_root()
        return [key for key, _ in self._read_roots()]

    def rotate_root(self, step: RotationStep) -> None:
        self._check_root()
        path = self.directory / AUTHORITY_KEY_FILE
        next_path, previous_path = map(path.with_name, (_NEXT_KEY_FILE, _PREVIOUS_KEY_FILE))
        expected = "switch" if next_path.exists() else "retire" if previous_path.exists() else "add"
        if step != expected:
            raise ValueError(f"the next step is `{expected}`, not `{step}`")
        if step == "add":
            _create_root(next_path)
        elif step == "switch":
            write_private_file(previous_path, path.read_bytes())
            next_path.replace(path)
        else:
            # A registry log from a backup trusts only the old root, which must name the new one.
            previous = self._read_trust_list() or TrustList(0, "", ())
            rotation = self._sign_trust_list(previous.version + 1, ())
            self._publish_trust_list(seen_version=rotation.version, rotation=rotation)
            previous_path.unlink()
        self._publish_trust_list()

    def _select_serial_number(self, identity: Identity, holder: str) -> int | None:
        """Return the successor of the holder's recorded certificates for `identity`, if any."""
        subject, issued = (
            certificates.build_subject(identity),
            self.list_issued(identity.metro, holder),
        )
        valid = [each for each in issued if each.subject == subject and not self.is_revoked(each)]
        if not valid:
            return None
        serial_number = max(valid, key=lambda each: each.not_valid_after_utc).serial_number
        while serial_number in (each.serial_number for each in issued):
            serial_number = derive_next_serial_number(serial_number)
        return None if self.is_number_revoked(serial_number) else serial_number

    def _check_root(self) -> None:
        if not self.is_root:
            raise ValueError(f"{self.directory} holds an issuer for homes, expected the root")

    def _sign_certificate(self, builder: x509.CertificateBuilder) -> bytes:
        issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        builder = builder.issuer_name(self.certificate.subject).add_extension(issuer_id, False)
        return encode_certificates([builder.sign(self._key, hashes.SHA256())])

    def _record_issue(self, metro: str, holder: str, output_path: Path, content: bytes) -> None:
        """Record an issued certificate.

        Also record the certificate that is replaced, in case this directory lacks its record.
        """
        self._check_root()
        issued = [x509.load_pem_x509_certificate(content)]
        with contextlib.suppress(FileNotFoundError, ValueError):
            replaced = x509.load_pem_x509_certificate(output_path.read_bytes())
            if replaced.subject == issued[0].subject and self.has_issued(replaced):
                issued.append(replaced)
        for each in issued:
            path = self.directory / "issued" / metro / holder / f"{each.serial_number:x}.pem"
            update_private_file(path, encode_certificates([each]))

    def _read_roots(self) -> list[tuple[ec.EllipticCurvePrivateKey, x509.Certificate]]:
        paths = [self.directory / name for name in (_NEXT_KEY_FILE, _PREVIOUS_KEY_FILE)]
        return [(self._key, self.certificate), *map(_read_key_file, filter(Path.exists, paths))]

    def _read_trust_list(self) -> TrustList | None:
        path = self.directory / TRUST_FILE
        return msgspec.json.decode(path.read_bytes(), type=TrustList) if path.exists() else None

    def _publish_trust_list(
        self,
        added_revocations: Iterable[str] = (),
        seen_version: int = 0,
        rotation: TrustList | None = None,
    ) -> None:
        self._check_root()
        self._key, self.certificate = _read_key_file(self.directory / AUTHORITY_KEY_FILE)
        previous = self._read_trust_list() or TrustList(0, "", ())
        revoked = tuple(sorted({*previous.revoked, *added_revocations}))
        if len(revoked) > MAX_REVOCATION_COUNT:
            raise ValueError(f"a trust list holds at most {MAX_REVOCATION_COUNT} revocations")
        # With the time, a list from a restored backup of this directory is still the newest.
        version = max(previous.version + 1, seen_version + 1, int(time.time()))
        rotations = (*previous.rotations, *([msgspec.json.encode(rotation)] if rotation else []))
        trust_list = replace(self._sign_trust_list(version, revoked), rotations=rotations)
        content = msgspec.json.format(msgspec.json.encode(trust_list))
        write_private_file(self.directory / TRUST_FILE, content)

    def _sign_trust_list(self, version: int, revoked: tuple[str, ...]) -> TrustList:
        unsigned = TrustList(version, encode_certificates(self.list_roots()).decode(), revoked)
        return replace(unsigned, signatures=self.sign_content(unsigned.encode_signed_fields()))


def derive_next_serial_number(serial_number: int) -> int:
    """Return the serial number of a certificate's renewal, which an old backup can then revoke."""
    digest = hashlib.sha256(f"{serial_number:x}".encode()).digest()
    return int.from_bytes(digest[: SERIAL_RANDOM_BITS // 8]) or 1


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError(f"{path} does not hold an EC key")
    return key


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def read_certificate(credentials_directory: Path) -> x509.Certificate:
    return x509.load_pem_x509_certificate((credentials_directory / CREDENTIAL_FILE).read_bytes())


def check_identity(credentials_directory: Path, expected: Identity) -> None:
    """Raise `ValueError` unless the directory's certificate is for `expected`."""
    subject = read_certificate(credentials_directory).subject
    if subject != certificates.build_subject(expected):
        raise ValueError(
            f"the certificate in {credentials_directory} is for {subject.rfc4514_string()}, "
            f"expected the {expected.role} {expected.name} in {expected.metro}"
        )


def write_credentials(
    credentials_directory: Path,
    key: ec.EllipticCurvePrivateKey,
    certificate_pem: bytes,
    authority_pem: bytes,
) -> None:
    write_private_file(credentials_directory / AUTHORITY_FILE, authority_pem)
    write_private_file(credentials_directory / CREDENTIAL_FILE, certificate_pem + encode_key(key))


def _list_subjects(roots: Iterable[x509.Certificate]) -> list[x509.Name]:
    return [root.subject for root in roots]


def _read_key_file(path: Path) -> tuple[ec.EllipticCurvePrivateKey, x509.Certificate]:
    return read_key(path), x509.load_pem_x509_certificate(path.read_bytes())


def _create_root(path: Path) -> None:
    """Create a root with a random name, because roots that overlap need different names."""
    subject = x509.Name.from_rfc4514_string(f"CN=Hearthline authority {secrets.token_hex(4)}")
    _write_root(path, generate_key(), subject)


def _write_root(path: Path, key: ec.EllipticCurvePrivateKey, subject: x509.Name) -> None:
    certificate = certificates.start_root(subject, key.public_key()).sign(key, hashes.SHA256())
    write_private_file(path, encode_key(key) + encode_certificates([certificate]))
