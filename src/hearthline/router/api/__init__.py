"""The public, OpenAI-compatible HTTP API."""

from hearthline.router.api.application import create_application

__all__ = ["create_application"]
