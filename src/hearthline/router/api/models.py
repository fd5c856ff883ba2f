"""`/v1/models`: OpenAI's fields, with those that OpenRouter reads from a provider."""

from decimal import Decimal
from typing import Any, Literal

import msgspec

from hearthline.billing.prices import Price, compute_rates
from hearthline.protocol.errors import RequestError
from hearthline.registry.models import Model
from hearthline.router.api.connection import Request
from hearthline.router.api.handlers import Routes, authenticate
from hearthline.router.api.inputs import parse_query
from hearthline.router.api.response import Response
from hearthline.router.catalogue import Catalogue
from hearthline.router.requests.interfaces import RequestService

_Json = dict[str, Any]
_SUPPORTED: _Json = {"type": "boolean"}
_PARAMETERS: dict[str, _Json] = {
    "temperature": {"type": "range", "min": 0, "max": 2},
    "top_p": {"type": "range", "min": 0, "max": 1},
    "top_k": {"type": "integer", "min": -1, "max": 1_000_000},
    "min_p": {"type": "range", "min": 0, "max": 1},
    "frequency_penalty": {"type": "range", "min": -2, "max": 2},
    "presence_penalty": {"type": "range", "min": -2, "max": 2},
    "repetition_penalty": {"type": "range", "min": 0.01, "max": 10},
    "max_tokens": {"type": "integer", "min": 1, "max": (1 << 31) - 1, "unit": "token"},
    "stop": {"type": "array", "max_items": 16},
    "seed": _SUPPORTED,
}
_FEATURES = {
    "tools": ("tools",),
    "structured_output": ("json_mode", "structured_outputs"),
    "logprobs": ("logprobs",),
    "reasoning": ("reasoning",),
}
_MEDIA = ("image", "audio", "video")


class _Query(msgspec.Struct):
    format: Literal["openai", "openrouter"] = "openai"


class ModelEndpoints:
    def __init__(self, service: RequestService, catalogue: Catalogue, started_at: int) -> None:
        self._service = service
        self._catalogue = catalogue
        self._started_at = started_at

    def get_routes(self) -> Routes:
        return {
            "/v1/models": dict.fromkeys((b"GET", b"HEAD"), self._list_models),
            "/v1/models/(.+)": dict.fromkeys((b"GET", b"HEAD"), self._retrieve_model),
        }

    async def _list_models(self, request: Request) -> Response:
        authenticate(self._service, request)
        catalogue = self._catalogue
        if parse_query(request.query, _Query).format == "openrouter":
            documents = list(map(self._render_document, catalogue.list_names()))
            return Response(msgspec.json.encode({"data": documents}))
        models = list(map(self._render_model, [*catalogue.list_names(), *catalogue.aliases]))
        return Response(msgspec.json.encode({"object": "list", "data": models}))

    async def _retrieve_model(self, request: Request) -> Response:
        authenticate(self._service, request)
        catalogue, name = self._catalogue, request.path_parameter
        if catalogue.resolve_alias(name) not in catalogue.list_names():
            raise RequestError(catalogue.describe_unknown_model(name))
        return Response(msgspec.json.encode(self._render_model(name)))

    def _render_identity(self, name: str, model: Model) -> _Json:
        return {
            "id": name,
            "name": model.display_name or name,
            "created": self._started_at,
            "hugging_face_id": model.hugging_face_id or "",
            "quantization": model.quantization,
        }

    def _render_model(self, name: str) -> _Json:
        """Render a model in OpenRouter's flat format."""
        model = self._catalogue.get_model(name)
        context_tokens = self._catalogue.get_context_tokens(name)
        prompt, cached, completion = _format_rates(model)
        return self._render_identity(name, model) | {
            "object": "model",
            "owned_by": "system",
            "context_length": context_tokens,
            "max_output_length": context_tokens,
            "capabilities": model.capabilities,
            "input_modalities": ["text", *_list_media(model)],
            "output_modalities": ["text"],
            "pricing": {"prompt": prompt, "completion": completion, "input_cache_read": cached}
            | {"image": "0", "request": "0"},
            "supported_sampling_parameters": list(_PARAMETERS),
            "supported_features": _list_features(model),
        }

    def _render_document(self, name: str) -> _Json:
        """Render a model in OpenRouter's format for new providers.

        Its fields conflict with the flat one.
        """
        model, parameters = self._catalogue.get_model(name), dict(_PARAMETERS)
        prompt, cached, completion = (
            {"type": kind, "unit": "token", "cost_usd": cost}
            for kind, cost in zip(
                ("prompt", "cached_prompt", "completion"), _format_rates(model), strict=True
            )
        )
        parameters |= {each: _SUPPORTED for each in _list_features(model) if each != "json_mode"}
        text_input: _Json = {"type": "text", "pricing": [prompt, cached]}
        text_output: _Json = {"type": "text", "streaming": True, "pricing": [completion]}
        if context_tokens := self._catalogue.get_context_tokens(name):
            text_output["max_length"] = length = {"value": context_tokens, "unit": "token"}
            text_input["supported_inputs"] = {"max_context_length": length}
            parameters["max_tokens"] = parameters["max_tokens"] | {"max": context_tokens}
        inputs = {"sources": {"type": "enum", "values": ["base64"]}}
        media = ({"type": each, "supported_inputs": inputs} for each in _list_media(model))
        return self._render_identity(name, model) | {
            "schema_version": "2.4",
            "input_modalities": [text_input, *media],
            "output_modalities": [text_output | {"supported_parameters": parameters}],
        }


def _format_rates(model: Model) -> list[str]:
    """Return USD per token of input, cached input and output, without an exponent."""
    rates = msgspec.structs.astuple(compute_rates(model.price or Price(0, 0), False))
    return [f"{Decimal(each).scaleb(-12).normalize():f}" for each in rates]


def _list_media(model: Model) -> list[str]:
    return [each for each in _MEDIA if each in (model.capabilities or ())]


def _list_features(model: Model) -> list[str]:
    return [name for each in model.capabilities or () for name in _FEATURES.get(each, ())]
