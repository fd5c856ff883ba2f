"""The routes for homes' updaters on the enrolment port, and for operators on the admin port."""

import asyncio
import collections
import logging

import msgspec
from aiohttp import web
from msgspec.structs import replace

from hearthline.protocol.link import Role
from hearthline.protocol.pki.credentials import read_peer_identity
from hearthline.protocol.pki.trust import TrustStore
from hearthline.release.artifacts import CHUNK_BYTES, hash_chunk
from hearthline.release.messages import CHECK_IN_PATH, CHUNKS_PATH, CheckIn
from hearthline.router.core import Router
from hearthline.router.rollouts import records
from hearthline.router.rollouts.driver import RolloutDriver, verify_signed_plan
from hearthline.router.rollouts.records import FleetState, Progress

MAX_RELAY_BYTES_PER_S = 50_000_000
"""The rate limit of all downloads, and again of uploads. It leaves most of the core to streams."""

_MAX_CALLS_PER_HOME = 6
_MAX_RELAY_COUNT = 200
"""Chunks in memory. A further download gets 503, and the home tries again."""
_RELAY_TIMEOUT_S = 60.0
_DIGEST = "{digest:[0-9a-f]{64}}"
_logger = logging.getLogger(__name__)


class _ChunkPacer:
    def __init__(self, router: Router) -> None:
        self._get_time = router.runtime.get_time
        self._next_at = 0.0

    async def wait_for_turn(self) -> None:
        starts_at = max(now := self._get_time(), self._next_at)
        self._next_at = starts_at + CHUNK_BYTES / MAX_RELAY_BYTES_PER_S
        await asyncio.sleep(starts_at - now)


class HomeRoutes:
    def __init__(self, router: Router, trust: TrustStore, driver: RolloutDriver) -> None:
        self._router = router
        self._trust = trust
        self._driver = driver
        self._call_counts = collections.Counter[str]()
        self._relay_count = 0
        self._pacer = _ChunkPacer(router)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(CHECK_IN_PATH, self._handle_call),
            web.get(f"{CHUNKS_PATH}/{_DIGEST}", self._handle_call, allow_head=False),
        ]

    async def _handle_call(self, request: web.Request) -> web.StreamResponse:
        node_id = self._authenticate_home(request)
        if self._call_counts[node_id] >= _MAX_CALLS_PER_HOME:
            raise web.HTTPTooManyRequests(text=f"{node_id} has {_MAX_CALLS_PER_HOME} open calls")
        self._call_counts[node_id] += 1
        try:
            if request.method == "GET":
                return await self._send_chunk(request)
            try:
                check_in = msgspec.json.decode(await request.read(), type=CheckIn)
            except (ValueError, RecursionError) as error:
                raise web.HTTPBadRequest(text=f"invalid check-in: {error}") from error
            return _create_response(await self._driver.handle_check_in(node_id, check_in))
        finally:
            self._call_counts[node_id] -= 1

    def _authenticate_home(self, request: web.Request) -> str:
        router, ssl_object = self._router, request.get_extra_info("ssl_object")
        refusal = f"this needs the valid certificate of a home in {router.config.metro}"
        try:
            peer = read_peer_identity(ssl_object)
        except (AttributeError, KeyError, TypeError, ValueError) as error:
            raise web.HTTPForbidden(text=refusal) from error
        if not router.homes.has_verified_registry:
            raise web.HTTPServiceUnavailable(text="the router is starting")
        is_valid = router.runtime.get_wall_time() < peer.expires_at
        is_home = (peer.role, peer.metro) == (Role.NODE, router.config.metro)
        if not (is_valid and is_home) or self._trust.is_revoked(peer):
            raise web.HTTPForbidden(text=refusal)
        router.registry.current.check_certificate(peer)
        return peer.name

    async def _send_chunk(self, request: web.Request) -> web.StreamResponse:
        if self._relay_count >= _MAX_RELAY_COUNT:
            raise web.HTTPServiceUnavailable(text=f"{_MAX_RELAY_COUNT} downloads are running")
        self._relay_count += 1
        try:
            await self._pacer.wait_for_turn()
            path = records.get_chunk_path(request.match_info["digest"])
            if not (stored := await self._router.objects.get_object(path)):
                raise web.HTTPNotFound(text=f"the object store has no {path}")
            response = web.Response(body=stored.data)
            try:
                async with asyncio.timeout(_RELAY_TIMEOUT_S):
                    await response.prepare(request)
                    await response.write_eof()
            except (TimeoutError, ConnectionError):
                if request.transport:
                    request.transport.abort()
            return response
        finally:
            self._relay_count -= 1


class OperatorRoutes:
    def __init__(self, router: Router, trust: TrustStore) -> None:
        self._router = router
        self._objects = router.objects
        self._pacer = _ChunkPacer(router)
        self._trust = trust

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/rollouts/state", self._get_state),
            web.get("/rollouts/progress", self._get_progress),
            web.post("/rollouts/plan", self._replace_plan),
            web.post("/rollouts/pause", self._set_pause),
            web.post("/rollouts/chunks", self._store_chunk),
        ]

    async def _get_state(self, request: web.Request) -> web.Response:
        state, _ = await records.read_record(self._objects, records.STATE_PATH, FleetState)
        return _create_response(state)

    async def _get_progress(self, request: web.Request) -> web.Response:
        path = records.get_progress_path(self._router.config.metro)
        progress, _ = await records.read_record(self._objects, path, Progress)
        member = self._router.membership.members.get(progress.driver_session)
        return _create_response(records.MetroStatus(progress, member.router_id if member else None))

    async def _replace_plan(self, request: web.Request) -> web.Response:
        update = msgspec.json.decode(await request.read(), type=records.PlanUpdate)
        try:
            plan = verify_signed_plan(update.plan, self._trust)
        except ValueError as error:
            raise web.HTTPForbidden(text=str(error)) from error

        def replace_plan(state: FleetState) -> FleetState:
            metadata = state.plan.metadata if state.plan else b""
            if metadata not in (update.replaced_metadata, update.plan.metadata):
                raise web.HTTPConflict(text="another command has changed the plan; repeat this one")
            if not state.plan and plan.rollouts:  # The record was lost, and with it any pause.
                state = replace(state, paused_number=len(plan.rollouts))
            return replace(state, plan=update.plan)

        state = await records.change_state(self._objects, replace_plan)
        _logger.info("plan replaced", extra={"version": plan.version})
        return _create_response(state)

    async def _set_pause(self, request: web.Request) -> web.Response:
        pause = msgspec.json.decode(await request.read(), type=records.PauseRequest)

        def set_pause(state: FleetState) -> FleetState:
            if pause.is_paused:
                return replace(state, paused_number=pause.number)
            return replace(state, paused_number=0, resume_count=state.resume_count + 1)

        return _create_response(await records.change_state(self._objects, set_pause))

    async def _store_chunk(self, request: web.Request) -> web.Response:
        """Store an uploaded chunk. A repeat repairs one that the store has damaged."""
        await self._pacer.wait_for_turn()
        data = await request.read()
        path = records.get_chunk_path(digest := await asyncio.to_thread(hash_chunk, data))
        if not await self._objects.create_object(path, data):
            stored = await self._objects.get_object(path)
            version = stored.version if stored else None
            if not await records.write_object(self._objects, path, data, version):
                raise web.HTTPServiceUnavailable(text=f"another call is writing {path}")
        return _create_response(digest)


def _create_response(body: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body))
