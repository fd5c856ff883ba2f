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
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.protocol.enrolment import ENROL_PATH, RENEW_PATH, CertificateRequest, verify_renewal
from hearthline.protocol.link import SERIAL_RANDOM_BITS, Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.certificates import get_metro, is_signed_by, verify_chain
from hearthline.protocol.pki.credentials import hash_secret, read_peer_identity
from hearthline.protocol.pki.trust import TrustStore
from hearthline.registry.changes import Registry, RegistryError
from hearthline.router.config import EnrolmentConfig
from hearthline.router.core import Router
from hearthline.store.interface import StoreUnavailableError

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
        registry.check_token(token_hash, body.public_key, now)
        if (node_id := registry.tokens[token_hash].node_id) in router.fleet.nodes:
            raise web.HTTPForbidden(
                text=f"a machine is linked as {node_id}; stop its agent, or choose another ID"
            )
        await router.registry.update(
            lambda latest: latest.redeem_token(token_hash, body.public_key, now)
        )
        return await self._issue_certificate(node_id, public_key)

    async def renew_certificate(self, request: web.Request) -> web.Response:
        body, public_key = await _read_request(request)
        peer = self._authenticate_home(request, body)
        (await self._read_registry()).check_certificate(peer)
        has_revoked_issuer = peer.issuer_serial_number in self._trust.revoked_serial_numbers
        if has_revoked_issuer and not self._router.homes.has_verified_registry:
            raise web.HTTPServiceUnavailable(text="this router has not verified its registry yet")
        if self._trust.is_revoked(peer):
            raise web.HTTPForbidden(text=f"the issuer of {peer.name}'s certificate is revoked")
        self._check_issuer()
        return await self._issue_certificate(peer.name, public_key, peer)

    def _authenticate_home(self, request: web.Request, body: CertificateRequest) -> Identity:
        metro = self._router.config.metro
        refusal = f"renewal needs the certificate of a home in {metro}"
        try:
            if request.get_extra_info("peercert"):
                peer = read_peer_identity(request.get_extra_info("ssl_object"))
            else:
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
        """Anyone can reach this port, so together its callers get one cheap read at a time."""
        await self._router.registry.refresh()
        return self._router.registry.current

    def _check_issuer(self) -> None:
        """With status 503, the home tries its next address."""
        if self._authority.certificate.serial_number in self._trust.revoked_serial_numbers:
            raise web.HTTPServiceUnavailable(text="this router's issuer is revoked")

    async def _issue_certificate(
        self,
        node_id: str,
        public_key: ec.EllipticCurvePublicKey,
        previous: Identity | None = None,
    ) -> web.Response:
        identity = Identity(Role.NODE, node_id, self._router.config.metro)
        serial_number = await self._allocate_serial_number(identity, previous)
        chain_pem = self._authority.sign_key(
            public_key, identity, lifetime=self._lifetime, serial_number=serial_number
        )
        if not self._authority.is_root:
            chain = x509.load_pem_x509_certificates(chain_pem)
            issued = verify_chain(chain, self._trust.authority_pem)
            fingerprints = [each.fingerprint for each in (issued, previous) if each]
            await self._router.registry.update(
                lambda registry: registry.record_fingerprints(node_id, *fingerprints)
            )
        cause = "renewed" if previous else "enrolled"
        _logger.info("certificate issued", extra={"node": node_id, "cause": cause})
        return web.Response(body=chain_pem, content_type="application/x-pem-file")

    async def _allocate_serial_number(self, home: Identity, previous: Identity | None) -> int:
        """Also record the use of `previous`, and the expiry that the home will probably have."""
        expires_at = self._router.runtime.get_wall_time() + self._lifetime.total_seconds()
        random_bits, serial_number = secrets.randbits(SERIAL_RANDOM_BITS), 0

        def record_issue(registry: Registry) -> None:
            nonlocal serial_number
            if previous:
                registry.check_certificate(previous)
                registry.record_certificate(previous)
                # A home that asks again with the same certificate has not installed the new one.
                is_repeat = registry.has_unused_renewal(previous)
                registry.homes[home.name] = replace(
                    registry.homes[home.name],
                    expires_at=previous.expires_at if is_repeat else expires_at,
                )
            serial_number = registry.allocate_serial_number(
                previous or home, random_bits, is_renewal=previous is not None
            )

        await self._router.registry.update(record_issue)
        return serial_number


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
    except RegistryError as error:
        raise web.HTTPForbidden(text=str(error)) from error
    except StoreUnavailableError as error:
        raise web.HTTPServiceUnavailable(text="the journal is unavailable") from error
