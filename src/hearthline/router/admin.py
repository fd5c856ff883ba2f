"""The operator's HTTP port."""

from aiohttp import web
from prometheus_client.aiohttp import make_aiohttp_handler

from hearthline.journal.stores import add_testimony_route
from hearthline.router.core import Router


def create_admin_application(router: Router) -> web.Application:
    context = router.context

    async def get_status(request: web.Request) -> web.Response:
        nodes = context.fleet.nodes.values()
        return web.json_response(
            {
                "router_id": router.config.router_id,
                "metro": context.metro,
                "is_ready": router.service.is_ready,
                "router_count": len(context.membership.members),
                "node_count": sum(not node.health.is_unresponsive for node in nodes),
                "local_node_count": sum(
                    node.link.peer.metro == context.metro
                    and not node.health.is_unresponsive
                    and any(gpu.state.allowed_slots for gpu in node.gpus)
                    for node in nodes
                ),
                "gray_node_count": sum(node.health.is_gray for node in nodes),
                "request_count": len(router.requests),
            }
        )

    application = web.Application()
    application.router.add_get("/status", get_status)
    application.router.add_get("/metrics", make_aiohttp_handler(context.metrics.registry))
    add_testimony_route(application, router.store)
    return application
