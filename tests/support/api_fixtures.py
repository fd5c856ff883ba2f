"""Fixtures that serve the API from a scripted service."""

import asyncio

import aiohttp
import openai
import pytest

from hearthline.budget import SharedBudget
from hearthline.router.api.server import ApiServer
from hearthline.router.catalogue import Catalogue
from hearthline.router.fleet.fleet import Fleet
from hearthline.runtime import Runtime
from tests.support.api import API_KEY, MAX_CONNECTION_COUNT, MAX_HELD_BYTES, ScriptedService


@pytest.fixture
def service():
    return ScriptedService()


@pytest.fixture
def catalogue():
    return Catalogue(Fleet("metro", Runtime(), prefix_affinity=True))


@pytest.fixture
async def api_server(service, catalogue):
    runtime = Runtime()
    server = ApiServer(
        service, catalogue, runtime, MAX_CONNECTION_COUNT, SharedBudget(MAX_HELD_BYTES)
    )
    await server.start()
    yield server
    await server.stop()


@pytest.fixture
async def port(api_server):
    loop = asyncio.get_running_loop()
    listener = await loop.create_server(api_server.create_connection, "127.0.0.1", 0)
    yield listener.sockets[0].getsockname()[1]
    listener.close()
    for connection in api_server.list_connections():
        connection.abort()
    await asyncio.sleep(0)


@pytest.fixture
async def http(port):
    headers = {"Authorization": f"Bearer {API_KEY}"}
    async with aiohttp.ClientSession(f"http://127.0.0.1:{port}", headers=headers) as session:
        yield session


@pytest.fixture
async def sdk(port):
    base_url = f"http://127.0.0.1:{port}/v1"
    async with openai.AsyncOpenAI(base_url=base_url, api_key=API_KEY, max_retries=0) as client:
        yield client


@pytest.fixture
async def send_bytes(port):
    writers = []

    async def send_on_new_connection(data):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writers.append(writer)
        writer.write(data)
        return reader, writer

    yield send_on_new_connection
    for writer in writers:
        writer.transport.abort()
