"""The enrolment port, on which homes obtain and renew their certificates.

The router alone decides a certificate's content: the role is always `node`, and the name comes
from the token's entry in the registry or from the certificate that is being renewed.
"""

import datetime
import logging
import secrets

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_der_public_key

from hearthline.config import ConfigError
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.enrolment import ENROL_PATH, RENEW_PATH, CertificateRequest, verify_renewal
from hearthline.protocol.link import SERIAL_RANDOM_BITS, Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.certificates import get_metro, is_signed_by, verify_chain
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import TrustStore
from hearthline.registry.entries import Change
from hearthline.registry.home_changes import (
    Certificate,
    RecordIssue,
    RedeemToken,
    allocate_serial_number,
)
from hearthline.registry.state import Registry, RegistryError, UnauthorizedChangeError
from hearthline.router.config import EnrolmentConfig
from hearthline.router.core import Router

_MAX_BODY_BYTES = 4096
_RENEWAL_GRACE_DAYS = 30
"""How long after its expiry a certificate can still be renewed. It opens no link."""

_logger = logging.getLogger(__name__)


def create_enrolment_application(
    router: Router, config: EnrolmentConfig, trust: TrustStore
) -> web.Application:
    issuer = _Issuer(router, config, trust)
    application = web.Application(middlewares=[_convert_errors], client_max_size=_MAX_BODY_BYTES)
    application.router.add_post(ENROL_PATH, issuer.enrol_home)
    application.router.add_post(RENEW_PATH, issuer.renew_certificate)
    return application


class _Issuer:
    """The handlers that issue a home's first certificate, and renew it."""

    def __init__(self, router: Router, config: EnrolmentConfig, trust: TrustStore) -> None:
        self._router = router
        self._trust = trust
        self._lifetime = datetime.timedelta(seconds=config.credential_lifetime_s)
        try:
            self._authority = Authority.load(config.authority_directory)
        except ValueError as error:
            raise ConfigError(f"{config.authority_directory}: {error}") from error
        certificate, metro = self._authority.certificate, router.config.metro
        roots = x509.load_pem_x509_certificates(trust.authority_pem.encode())
        if not is_signed_by(certificate, roots):
            raise ConfigError(
                f"{config.authority_directory} holds another authority than "
                f"{router.config.credentials_directory}"
            )
        if get_metro(certificate) not in ("", metro):
            raise ConfigError(
                f"{config.authority_directory} holds an issuer for {get_metro(certificate)}, "
                f"expected one for {metro}"
            )

    async def enrol_home(self, request: web.Request) -> web.Response:
        router = self._router
        body, public_key = await _read_request(request)
        token_hash, now = hash_secret(body.token_secret), router.runtime.get_wall_time()
        registry = await self._read_registry()
        self._check_issuer()
        if not body.token_secret:
            raise web.HTTPForbidden(text="the enrolment token is empty")
        token = registry.get_valid_token(token_hash, router.config.metro, body.public_key, now)
        registry.check_move(token.node_id, token.metro)
        if (node_id := token.node_id) in router.fleet.nodes:
            raise web.HTTPForbidden(
                text=f"a machine is linked as {node_id}; stop its agent, or choose another ID"
            )
        redemption = RedeemToken(token_hash, body.public_key)
        return await self._issue_certificate(node_id, public_key, redemption=redemption)

    async def renew_certificate(self, request: web.Request) -> web.Response:
        body, public_key = await _read_request(request)
        peer = self._authenticate_home(body)
        (await self._read_registry()).check_certificate(peer)
        if self._trust.is_revoked(peer):
            raise web.HTTPForbidden(text=f"the issuer of {peer.name}'s certificate is revoked")
        self._check_issuer()
        return await self._issue_certificate(peer.name, public_key, peer)

    def _authenticate_home(self, body: CertificateRequest) -> Identity:
        metro = self._router.config.metro
        refusal = f"renewal needs the certificate of a home in {metro}"
        try:
            peer = verify_renewal(body, self._trust.authority_pem)
        except (KeyError, ValueError) as error:
            raise web.HTTPForbidden(text=f"{refusal}: {error}") from error
        if peer.role is not Role.NODE or peer.metro != metro:
            raise web.HTTPForbidden(text=refusal)
        if self._router.runtime.get_wall_time() > peer.expires_at + _RENEWAL_GRACE_DAYS * 86_400:
            raise web.HTTPForbidden(
                text=f"the certificate of {peer.name} expired over {_RENEWAL_GRACE_DAYS} days ago; "
                "enrol the home with a new token"
            )
        return peer

    async def _read_registry(self) -> Registry:
        """Return the registry after a refresh.

        Anyone can reach this port, so together its callers get one cheap read at a time.
        """
        self._router.registry.check_loaded()
        await self._router.registry.log.refresh()
        return self._router.registry.current

    def _check_issuer(self) -> None:
        """Raise a 503 if this router's issuer is revoked, so the home tries its next address."""
        if self._authority.certificate.serial_number in self._trust.revoked_serial_numbers:
            raise web.HTTPServiceUnavailable(text="this router's issuer is revoked")

    async def _issue_certificate(
        self,
        node_id: str,
        public_key: ec.EllipticCurvePublicKey,
        previous: Identity | None = None,
        redemption: RedeemToken | None = None,
    ) -> web.Response:
        """Sign a home's certificate, and return it only after the registry has recorded it."""
        identity, chain_pem = Identity(Role.NODE, node_id, self._router.config.metro), b""

        def sign_certificate(registry: Registry) -> list[Change]:
            nonlocal chain_pem
            random_bits = secrets.randbits(SERIAL_RANDOM_BITS)
            serial_number = allocate_serial_number(
                registry, previous or identity, random_bits, is_renewal=previous is not None
            )
            chain_pem = self._authority.sign_key(
                public_key, identity, lifetime=self._lifetime, serial_number=serial_number
            )
            chain = x509.load_pem_x509_certificates(chain_pem)
            issued = verify_chain(chain, self._trust.authority_pem)
            issue = RecordIssue(
                Certificate.from_identity(issued),
                Certificate.from_identity(previous) if previous else None,
                tuple(each.fingerprint for each in (issued, previous) if each),
            )
            return [redemption, issue] if redemption else [issue]

        await self._router.registry.append_changes(sign_certificate)
        cause = "renewed" if previous else "enrolled"
        _logger.info("certificate issued", extra={"node": node_id, "cause": cause})
        return web.Response(body=chain_pem, content_type="application/x-pem-file")


async def _read_request(
    request: web.Request,
) -> tuple[CertificateRequest, ec.EllipticCurvePublicKey]:
    try:
        body = msgspec.json.decode(await request.read(), type=CertificateRequest)
        key = load_der_public_key(body.public_key)
    except (ValueError, RecursionError, UnsupportedAlgorithm) as error:
        raise web.HTTPBadRequest(text=f"invalid certificate request: {error}") from error
    if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
        raise web.HTTPBadRequest(text="public_key must be a P-256 key")
    return body, key


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except UnauthorizedChangeError as error:  # The home tries its next address.
        raise web.HTTPServiceUnavailable(text="this router's certificate is revoked") from error
    except RegistryError as error:
        raise web.HTTPForbidden(text=str(error)) from error
    except ObjectStoreUnavailableError as error:
        _logger.warning("certificate not issued", extra={"error": str(error)})
        raise web.HTTPServiceUnavailable(text="the registry is unavailable") from error
