"""The Python client beside a router that answers only its probes."""

import httpx2

from hearthline.client import ResumingHttpClient
from tests.support.api_calls import BASE_URLS


def test_call_leaves_a_router_that_never_receives_its_body():
    silent_posts = []

    def handle_request(request):
        if (request.method, request.url.port) != ("POST", 1):
            return httpx2.Response(200, json={})
        silent_posts.append(request)
        assert len(silent_posts) <= 5
        raise httpx2.ReadTimeout("no response")

    with ResumingHttpClient(BASE_URLS, transport=httpx2.MockTransport(handle_request)) as client:
        assert client.post(f"{BASE_URLS[0]}/responses", json={}).status_code == 200
        assert client.get(f"{BASE_URLS[0]}/models").url.port == 1
