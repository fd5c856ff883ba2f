"""The models that this router serves."""

from collections.abc import Callable, Mapping

import msgspec

from hearthline.billing.prices import Rates, compute_rates
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.normalization import Sampling
from hearthline.registry.models import Model
from hearthline.router import failures
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.placement.media_sizes import MediaSizes

_CLAIMED_MODEL = Model()


class ModelList(msgspec.Struct, frozen=True):
    """The reply of the admin port's `/models`."""

    models: dict[str, Model]
    has_entries: bool
    """False if `models` are the claims of homes."""


class Catalogue:
    """The registry's models. Until it has any entry, the models are those that homes claim."""

    def __init__(self, fleet: Fleet) -> None:
        self.entries: dict[str, Model] = {}
        """The catalogued models, without the removed ones."""
        self.aliases: dict[str, str] = {}
        """The name of each alias's model."""
        self.has_entries = False
        self.list_remote_models: Callable[[], set[str]] = set
        """Returns the claims of homes in the metros to which this router forwards."""
        self.is_complete: Callable[[], bool] = lambda: True
        """Returns False while an unknown model may be a new one."""
        self.media_sizes = MediaSizes()
        self._fleet = fleet

    def set_entries(self, entries: Mapping[str, Model]) -> None:
        self.has_entries = bool(entries)
        self.entries = {name: model for name, model in entries.items() if not model.is_removed}
        self.aliases = {
            alias: name
            for name, model in self.entries.items()
            for alias in model.aliases
            if alias not in self.entries  # Only a command checks that, and an import does not.
        }
        self._fleet.add_known_models(self.entries)
        self._fleet.set_kv_cache_bits({n: m.kv_cache_bits or 0 for n, m in self.entries.items()})

    def list_names(self) -> list[str]:
        if self.has_entries:
            return sorted(self.entries)
        return sorted(self.list_remote_models().union(self._fleet.list_models()))

    def list_models(self) -> ModelList:
        models = {name: self.entries.get(name, _CLAIMED_MODEL) for name in self.list_names()}
        return ModelList(models, self.has_entries)

    def resolve_alias(self, name: str) -> str:
        return self.aliases.get(name, name)

    def get_model(self, name: str) -> Model:
        """Return the entry of `name`, or raise `RequestError`."""
        if not self.has_entries:
            return _CLAIMED_MODEL
        if not (model := self.entries.get(self.resolve_alias(name))):
            raise RequestError(self.describe_unknown_model(name))
        return model

    def get_sampling(self, name: str) -> Sampling:
        return self.entries.get(self.resolve_alias(name), _CLAIMED_MODEL).sampling

    def get_rates(self, name: str, is_flex: bool) -> Rates | None:
        price = self.entries.get(name, _CLAIMED_MODEL).price
        return compute_rates(price, is_flex) if price else None

    def list_batch_rates(self) -> dict[str, Rates]:
        return {name: self.get_rates(name, True) or Rates(0, 0, 0) for name in self.entries}

    def describe_unknown_model(self, name: str) -> Failure:
        if self.has_entries and not self.is_complete():
            return failures.REGISTRY_STALE
        return failures.describe_unknown_model(name, self.list_names())

    def get_context_tokens(self, name: str) -> int | None:
        pool = self._fleet.get_pool(self.resolve_alias(name))
        return self.get_model(name).context_tokens or (pool.max_context_tokens if pool else None)

    def get_truncation_tokens(self, name: str) -> int | None:
        """Return the context to truncate a prompt to, or None while that is unknown.

        Absent homes count too, because a short absence must not change an answer.
        """
        if context_tokens := self.get_model(name).context_tokens:
            return context_tokens
        kinds = self._fleet.list_known_kinds(self.resolve_alias(name))
        sizes = () if self._fleet.has_unknown_node() else (kind.context_tokens for kind in kinds)
        return max(sizes, default=None)
