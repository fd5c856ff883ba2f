"""HTTP clients and a wrapper for the official SDK that follow a request across failures.

Needs the `client` extra.
"""

from hearthline.client.http_clients import AsyncResumingHttpClient, ResumingHttpClient
from hearthline.client.wrapper import Client, Reconnect, Restart, StreamEvent

__all__ = [
    "AsyncResumingHttpClient",
    "Client",
    "Reconnect",
    "Restart",
    "ResumingHttpClient",
    "StreamEvent",
]
