"""Obtains and renews a home's certificate. Each private key is created here and stays here."""

import asyncio
import datetime
import logging
import ssl
from collections.abc import Callable
from dataclasses import dataclass

import aiohttp
import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from hearthline.config import ConfigError
from hearthline.node.config import NodeConfig
from hearthline.node.links import LinkManager
from hearthline.protocol.enrolment import (
    ENROL_PATH,
    RENEW_PATH,
    CertificateRequest,
    Token,
    sign_renewal,
)
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import (
    encode_key,
    generate_key,
    read_key,
    write_credentials,
)
from hearthline.protocol.pki.certificates import (
    CLOCK_SKEW,
    encode_certificates,
    is_signed_by,
    verify_chain,
)
from hearthline.protocol.pki.credentials import CREDENTIAL_FILE, ROUTER_HOSTNAME
from hearthline.protocol.pki.trust import TRUST_FILE, TrustStore, create_https_context
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.runtime import Runtime

_PENDING_KEY_FILE = "pending-key.pem"
"""The key of an enrolment that has not finished. Only that key may redeem its token again."""

_CALL_TIMEOUT = aiohttp.ClientTimeout(total=40, sock_connect=5, sock_read=10)
"""The total allows for nameservers that time out."""
_ROUND_COUNT = 3
_ROUND_DELAY_S = 1.0
_RENEWAL_LIFETIME_SHARE = 1 / 3
"""Renewing this early lets a home be switched off for two thirds of a lifetime."""
_MAX_CHECK_INTERVAL_S = 3600.0
_MIN_RETRY_DELAY_S = 5.0
_MIN_POSTPONEMENT_S = 86_400.0
"""How long a home waits for a certificate to become valid, even if its present one has expired."""

_logger = logging.getLogger(__name__)


class EnrolmentError(ConfigError):
    """No router issued a usable certificate."""


@dataclass(frozen=True, slots=True)
class _Credential:
    key: ec.EllipticCurvePrivateKey
    chain: list[x509.Certificate]

    @property
    def certificate(self) -> x509.Certificate:
        return self.chain[0]

    def get_validity_gap_s(self, wall_time: float) -> float:
        """Return how far `wall_time` is outside the certificate's validity, or 0."""
        starts_at = self.certificate.not_valid_before_utc.timestamp()
        ends_at = self.certificate.not_valid_after_utc.timestamp()
        return max(0.0, starts_at - wall_time, wall_time - ends_at)

    def install(self, config: NodeConfig, authority_pem: str, wall_time: float) -> None:
        if self.get_validity_gap_s(wall_time):
            now = datetime.datetime.fromtimestamp(wall_time, datetime.UTC)
            raise EnrolmentError(
                f"the new certificate is valid from {self.certificate.not_valid_before_utc} to "
                f"{self.certificate.not_valid_after_utc}, but this home's clock says {now:%F %T%z}"
            )
        directory, chain_pem = config.credentials_directory, encode_certificates(self.chain)
        write_credentials(directory, self.key, chain_pem, authority_pem.encode())


def decode_token(token_text: str) -> Token:
    try:
        token = Token.decode_text(token_text)
        x509.load_pem_x509_certificates(token.authority_pem.encode())
    except ValueError as error:
        raise ConfigError(f"the enrolment token is damaged or incomplete: {error}") from error
    return token


async def enrol_home(config: NodeConfig, token_text: str, runtime: Runtime) -> None:
    """Redeem a token, and write the result to `credentials_directory`."""
    token = decode_token(token_text)
    if (token.node_id, token.metro) != (config.node_id, config.metro):
        raise ConfigError(
            f"the token is for {token.node_id} in {token.metro}, but `node_id` is "
            f"{config.node_id} and `metro` is {config.metro}"
        )
    if not config.enrolment_addresses:
        raise ConfigError("`enrolment_addresses` is empty, expected at least one HOST:PORT")
    key_path = config.credentials_directory / _PENDING_KEY_FILE
    try:
        if not key_path.exists():
            write_private_file(key_path, encode_key(generate_key()))
        key = read_key(key_path)
        request = CertificateRequest(_encode_public_key(key), token.secret)
        credential = await _obtain_credential(
            config, runtime, token.authority_pem, lambda _: False, key, request
        )
        (config.credentials_directory / TRUST_FILE).unlink(missing_ok=True)
        credential.install(config, token.authority_pem, runtime.get_wall_time())
        key_path.unlink()
    except (OSError, ValueError) as error:
        raise ConfigError(f"credentials_directory is unusable: {error}") from error


async def renew_credentials(
    config: NodeConfig, runtime: Runtime, links: LinkManager, network: TlsNetwork
) -> None:
    """Replace the key and the certificate whenever they are due, until cancelled."""
    renewal, retry_delay_s = Renewal(config, runtime, network.trust), _MIN_RETRY_DELAY_S
    while True:
        try:
            if await renewal.renew_if_due():
                network.reload_credentials()
                links.reset_backoff()
                _logger.info("credential renewed", extra={"node": config.node_id})
            links.errors.pop("certificate", None)
            delay_s, retry_delay_s = renewal.check_interval_s, _MIN_RETRY_DELAY_S
        except (EnrolmentError, OSError, ValueError) as error:
            message = f"valid until {renewal.expires_at}, and not renewed: {error}"
            links.errors["certificate"] = message
            _logger.warning(
                "credential not renewed", extra={"node": config.node_id, "error": message}
            )
            delay_s = min(retry_delay_s, renewal.check_interval_s)
            retry_delay_s = 2 * delay_s
        await asyncio.sleep(runtime.add_jitter(delay_s))


class Renewal:
    """Replaces a certificate only with one that is valid by this home's clock.

    One that is not valid yet is kept in memory, so a home still renews if its clock stays behind
    the issuer's. It requests no other meanwhile, because the registry keeps the fingerprints of
    only the latest few.
    """

    def __init__(
        self, config: NodeConfig, runtime: Runtime, trust: TrustStore | None = None
    ) -> None:
        self.check_interval_s = _MAX_CHECK_INTERVAL_S
        self.expires_at: datetime.datetime | None = None
        self._config = config
        self._runtime = runtime
        self._trust = trust or TrustStore(config.credentials_directory)
        self._postponed: _Credential | None = None

    async def renew_if_due(self) -> bool:
        config, runtime, trust = self._config, self._runtime, self._trust
        path = config.credentials_directory / CREDENTIAL_FILE
        chain = x509.load_pem_x509_certificates(path.read_bytes())
        certificate = chain[0]
        self.expires_at = certificate.not_valid_after_utc
        issued_at = (certificate.not_valid_before_utc + CLOCK_SKEW).timestamp()
        lifetime_s = self.expires_at.timestamp() - issued_at
        self.check_interval_s = min(lifetime_s / 20, _MAX_CHECK_INTERVAL_S)
        is_before_renewal = (
            runtime.get_wall_time() < issued_at + _RENEWAL_LIFETIME_SHARE * lifetime_s
        )
        signing_root = x509.load_pem_x509_certificate(trust.authority_pem.encode())
        if is_before_renewal and is_signed_by(chain[-1], [signing_root]):
            return False
        credential, self._postponed = self._postponed, None
        if not credential:
            key = generate_key()
            request = sign_renewal(_encode_public_key(key), chain, read_key(path))
            credential = await _obtain_credential(
                config, runtime, trust.authority_pem, trust.is_revoked, key, request
            )
        now = runtime.get_wall_time()
        wait_s = credential.certificate.not_valid_before_utc.timestamp() - now
        if 0 < wait_s <= max(_MIN_POSTPONEMENT_S, self.expires_at.timestamp() - now):
            self._postponed = credential
        credential.install(config, trust.authority_pem, now)
        return True


def _encode_public_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)


def _select_credential(credentials: list[_Credential], wall_time: float) -> _Credential:
    return min(credentials, key=lambda credential: credential.get_validity_gap_s(wall_time))


async def _obtain_credential(
    config: NodeConfig,
    runtime: Runtime,
    authority_pem: str,
    is_revoked: Callable[[Identity], bool],
    key: ec.EllipticCurvePrivateKey,
    request: CertificateRequest,
) -> _Credential:
    """Return the first certificate for `key` that is valid now, or else the nearest to that."""
    context = create_https_context(authority_pem, is_revoked)
    expected = (Identity(Role.NODE, config.node_id, config.metro), key.public_key())
    errors: dict[str, str] = {}
    issued: list[_Credential] = []
    for round_index in range(_ROUND_COUNT):
        await asyncio.sleep(runtime.add_jitter(round_index * _ROUND_DELAY_S))
        for address in config.enrolment_addresses:
            try:
                chain = await _request_certificate(address, context, request)
                identity = verify_chain(chain, authority_pem)
                if (identity, chain[0].public_key()) != expected:
                    raise ValueError("the certificate is for another home or key")
                if is_revoked(identity):
                    raise ValueError("the certificate's issuer is revoked")
            except (aiohttp.ClientError, TimeoutError, ValueError) as error:
                errors[address] = f"{address}: {str(error) or 'timeout'}"
                continue
            issued.append(_Credential(key, chain))
            if not issued[-1].get_validity_gap_s(runtime.get_wall_time()):
                break
        if issued:
            return _select_credential(issued, runtime.get_wall_time())
    raise EnrolmentError(f"no router issued a certificate: {'; '.join(errors.values())}")


async def _request_certificate(
    address: str, context: ssl.SSLContext, request: CertificateRequest
) -> list[x509.Certificate]:
    async with (
        aiohttp.ClientSession(timeout=_CALL_TIMEOUT) as session,
        session.post(
            f"https://{address}{ENROL_PATH if request.token_secret else RENEW_PATH}",
            data=msgspec.json.encode(request),
            ssl=context,
            server_hostname=ROUTER_HOSTNAME,
            allow_redirects=False,
        ) as response,
    ):
        if response.status == 403:
            raise EnrolmentError(f"{address} refused: {await response.text()}")
        if response.status != 200:
            raise ValueError(f"status {response.status}: {await response.text()}")
        return x509.load_pem_x509_certificates(await response.read())
