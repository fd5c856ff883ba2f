"""Whether a request needs only what its model's catalogue entry allows."""

import typing

from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.validation import create_unsupported_error
from hearthline.registry.models import Capability, Model

_MODEL_CAPABILITIES = frozenset(typing.get_args(Capability))
"""The other capabilities depend only on a home's engine."""


def check_capabilities(features: PromptFeatures, model_name: str, model: Model) -> None:
    """Raise a 400 that names the request's field for which `model` lacks the capability."""
    if model.capabilities is not None:
        for capability in features.capabilities:
            if capability in _MODEL_CAPABILITIES and capability not in model.capabilities:
                advice = f"The model {model_name!r} lacks the capability `{capability}`."
                raise create_unsupported_error(features.get_field(capability), advice)
