import aiohttp
import openai
import pytest
from aiohttp import web

from hearthline.router.api import create_application
from hearthline.runtime import Runtime
from tests.support.api import API_KEY, ScriptedService


@pytest.fixture
def service():
    return ScriptedService()


@pytest.fixture
async def port(service):
    runner = web.AppRunner(
        create_application(service, Runtime()), handler_cancellation=True, shutdown_timeout=0.1
    )
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    yield runner.addresses[0][1]
    await runner.cleanup()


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
