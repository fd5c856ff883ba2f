"""Adds Files and Batches to a router's public port."""

from hearthline.router.api.batches.codec import ApiLineCodec
from hearthline.router.api.batches.endpoints import BatchEndpoints
from hearthline.router.api.server import ApiServer
from hearthline.router.batches.service import BatchService
from hearthline.router.core import Router
from hearthline.router.subsystems import Loop


def serve_batches(server: ApiServer, router: Router) -> list[Loop]:
    """Return the background loops, which the caller must start."""
    codec = ApiLineCodec(server.application.endpoints, server.gate, server.create_connection())
    service = BatchService(router, codec)
    server.application.add_routes(BatchEndpoints(service, router.service).get_routes())
    return service.list_loops()
