"""Obtains and renews a home's certificate. Each private key is created here and stays here."""

import asyncio
import logging
import ssl
from collections.abc import Callable

import aiohttp
import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from hearthline.config import ConfigError
from hearthline.node.config import NodeConfig
from hearthline.protocol.authority import (
    CLOCK_SKEW,
    generate_key,
    read_certificate,
    write_credentials,
)
from hearthline.protocol.credentials import AUTHORITY_FILE, ROUTER_HOSTNAME, create_client_context
from hearthline.protocol.enrolment import ENROL_PATH, RENEW_PATH, CertificateRequest, Token
from hearthline.protocol.files import write_private_file
from hearthline.runtime import Runtime

_CALL_TIMEOUT = aiohttp.ClientTimeout(total=10)
_ROUND_COUNT = 3
_ROUND_DELAY_S = 1.0
_RENEWAL_LIFETIME_SHARE = 1 / 3
"""Renewing this early lets a home be switched off for two thirds of a lifetime."""
_MAX_CHECK_INTERVAL_S = 3600.0

_logger = logging.getLogger(__name__)


class EnrolmentError(ConfigError):
    """No router issued a certificate."""


async def enrol_home(config: NodeConfig, token_text: str, runtime: Runtime) -> None:
    """Redeem a token, and write the result to `credentials_directory`."""
    try:
        token = Token.decode_text(token_text)
        authority_pem = ssl.DER_cert_to_PEM_cert(token.authority)
        context = ssl.create_default_context(cadata=authority_pem)
    except (ValueError, ssl.SSLError) as error:
        raise ConfigError(f"the enrolment token is damaged or incomplete: {error}") from error
    if (token.node_id, token.metro) != (config.node_id, config.metro):
        raise ConfigError(
            f"the token is for {token.node_id} in {token.metro}, but `node_id` is "
            f"{config.node_id} and `metro` is {config.metro}"
        )
    if not config.enrolment_addresses:
        raise ConfigError("`enrolment_addresses` is empty, expected at least one HOST:PORT")
    try:
        # This finds an unwritable directory before the token is spent.
        probe_path = config.credentials_directory / ".write-check"
        write_private_file(probe_path, b"")
        probe_path.unlink()
        await _obtain_credential(config, runtime, context, authority_pem.encode(), token.secret)
    except OSError as error:
        raise ConfigError(f"credentials_directory is unusable: {error}") from error


async def renew_credentials(
    config: NodeConfig, runtime: Runtime, handle_renewal: Callable[[], None]
) -> None:
    """Replace the key and the certificate whenever they are due, until cancelled."""
    directory = config.credentials_directory
    interval_s = _MAX_CHECK_INTERVAL_S
    while True:
        try:
            certificate = read_certificate(directory)
            issued_at = (certificate.not_valid_before_utc + CLOCK_SKEW).timestamp()
            lifetime_s = certificate.not_valid_after_utc.timestamp() - issued_at
            interval_s = min(lifetime_s / 20, _MAX_CHECK_INTERVAL_S)
            if runtime.get_wall_time() >= issued_at + _RENEWAL_LIFETIME_SHARE * lifetime_s:
                authority_pem = (directory / AUTHORITY_FILE).read_bytes()
                context = create_client_context(directory)
                await _obtain_credential(config, runtime, context, authority_pem)
                handle_renewal()
                _logger.info("credential renewed", extra={"node": config.node_id})
        except (EnrolmentError, OSError, ValueError) as error:
            fields = {"node": config.node_id, "error": str(error)}
            _logger.warning("credential not renewed", extra=fields)
        await asyncio.sleep(runtime.add_jitter(interval_s))


async def _obtain_credential(
    config: NodeConfig,
    runtime: Runtime,
    context: ssl.SSLContext,
    authority_pem: bytes,
    token_secret: str = "",
) -> None:
    """Every try sends the same key, so a token survives a lost answer."""
    key = generate_key()
    public_key = key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    request = CertificateRequest(public_key, token_secret)
    errors: dict[str, str] = {}
    for round_index in range(_ROUND_COUNT):
        await asyncio.sleep(runtime.add_jitter(round_index * _ROUND_DELAY_S))
        for address in config.enrolment_addresses:
            try:
                certificate_pem = await _request_certificate(address, context, request)
                if x509.load_pem_x509_certificate(certificate_pem).public_key() != key.public_key():
                    raise ValueError("the certificate is for another key")
            except (aiohttp.ClientError, TimeoutError, ValueError) as error:
                errors[address] = f"{address}: {str(error) or 'timeout'}"
            else:
                write_credentials(config.credentials_directory, key, certificate_pem, authority_pem)
                return
    raise EnrolmentError(f"no router issued a certificate: {'; '.join(errors.values())}")


async def _request_certificate(
    address: str, context: ssl.SSLContext, request: CertificateRequest
) -> bytes:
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
        return await response.read()
