"""The plan: every profile and rollout of a fleet. The operator signs it as one document.

A home's installation follows from the plan alone. Routers decide only whether the newest rollout
has reached the home, so they choose between two installations that the operator has signed.
"""

import fnmatch
import hashlib
import operator
from collections.abc import Sequence
from typing import Annotated, Any, Literal, NamedTuple, TypeAlias

import msgspec
from msgspec import Meta

from hearthline.config import Name

PLAN_COPY_FILE = "release-plan.json"
"""The last plan that was signed, in the directory of the root's key."""
SETTING_KEYS = (
    "arguments",
    "context_tokens",
    "decode_tokens_per_s",
    "environment",
    "extra_request_fields",
    "kv_cache_tokens",
    "prefill_tokens_per_s",
    "ram_cache_gib",
    "slots",
    "stall_timeout_s",
)
"""The keys of `[[engines]]` that a profile may set. None of them describes a GPU's power."""
INCOMPLETE_SUFFIX = "+"
"""Follows the reported ID of an installation that lacks the files for a GPU added since."""

Digest: TypeAlias = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Share: TypeAlias = Annotated[float, Meta(gt=0, le=1)]
SelectorKey: TypeAlias = Literal["home", "metro", "hardware"]


def merge_settings(settings: dict[str, Any], later: dict[str, Any]) -> dict[str, Any]:
    """Return `settings` with the changes of `later`. Tables are merged by key."""
    tables = {
        key: settings[key] | value
        for key, value in later.items()
        if isinstance(value, dict) and isinstance(settings.get(key), dict)
    }
    return settings | later | tables


def parse_newest_number(installation_id: str) -> int:
    """Return the number of an installation's newest rollout, or 0 if it has none."""
    text = installation_id.partition("-")[0]
    return int(text) if text.isdecimal() else 0


class Artifact(msgspec.Struct, frozen=True):
    """A tree of files."""

    index_chunks: Annotated[tuple[Digest, ...], Meta(min_length=1)]
    """The chunks of its `artifacts.Index`, which has the digests of the files' chunks."""
    size_bytes: int

    @property
    def name(self) -> str:
        return hashlib.sha256("".join(self.index_chunks).encode()).hexdigest()[:32]


class Component(msgspec.Struct, frozen=True):
    artifact: Artifact
    path: str = ""
    """The path of an engine's program or a model's file, within the artifact."""
    version: str = ""


class Profile(msgspec.Struct, frozen=True, omit_defaults=True):
    """What it omits stays as it is in a home."""

    agent: Component | None = None
    engines: dict[str, Component] = {}
    """The engines by `kind`."""
    models: dict[str, Component] = {}
    """The models by name."""
    settings: dict[str, Any] = {}
    merges_tables: bool = False
    """Whether a table of `settings` changes the earlier profiles' by key, or else replaces it."""

    def merge_profile(self, later: "Profile") -> "Profile":
        return Profile(
            later.agent or self.agent,
            self.engines | later.engines,
            self.models | later.models,
            (merge_settings if later.merges_tables else operator.or_)(
                self.settings, later.settings
            ),
        )

    def list_artifacts(self) -> list[Artifact]:
        components = self.agent, *self.engines.values(), *self.models.values()
        return list(dict.fromkeys(each.artifact for each in components if each))


class HomeTraits(NamedTuple):
    home: str
    metro: str
    hardware: str


class Rollout(msgspec.Struct, frozen=True):
    profile: Name
    selector: dict[SelectorKey, tuple[str, ...]]
    """A home must match one of the shell-style patterns of each key."""
    phases: Annotated[tuple[Share, ...], Meta(min_length=1, max_length=20)]
    max_unavailable: Share
    soak_s: Annotated[float, Meta(ge=0, le=7 * 86_400)]
    """How long a phase's homes serve before the next phase."""
    trial_s: Annotated[float, Meta(ge=5, le=86_400)]
    """How long a home that has switched may take to complete a request."""
    max_slowdown: Annotated[float, Meta(ge=1, le=1000)]
    is_withdrawn: bool = False

    def __post_init__(self) -> None:
        if list(self.phases) != sorted(set(self.phases)) or self.phases[-1] != 1:
            raise ValueError("`phases` must rise, and end with 100%")

    def selects_home(self, traits: HomeTraits) -> bool:
        return all(
            any(fnmatch.fnmatchcase(getattr(traits, key), pattern) for pattern in patterns)
            for key, patterns in self.selector.items()
        )


class Installation(msgspec.Struct, frozen=True):
    """The merged profiles of one home. The default is the software that it was set up with."""

    id: str = ""
    """An ID that differs for each list of rollouts, so a new rollout repeats a failed profile."""
    name: str = ""
    """The name of the newest profile."""
    profile: Profile = msgspec.field(default_factory=Profile)
    rollout_numbers: tuple[int, ...] = ()


class Choice(NamedTuple):
    """The two installations that a home may run. They are equal unless a rollout is open to it."""

    old: Installation
    new: Installation


class Plan(msgspec.Struct, frozen=True):
    version: int = 0
    expires_at: int = 0
    profiles: dict[Name, Profile] = {}
    rollouts: tuple[Rollout, ...] = ()
    """Oldest first. A rollout's number is its index plus 1. All but the last are final."""

    def resolve_choice(self, traits: HomeTraits) -> Choice:
        numbers = self._list_numbers(traits)
        final_numbers = [number for number in numbers if number < len(self.rollouts)]
        return Choice(self._merge_rollouts(final_numbers), self._merge_rollouts(numbers))

    def is_withdrawn(self, installation: Installation) -> bool:
        numbers = enumerate(self.rollouts, start=1)
        return any(each.is_withdrawn and n in installation.rollout_numbers for n, each in numbers)

    def includes_installation(self, traits: HomeTraits, installation_id: str) -> bool:
        """Return False if the installation has a rollout that no longer applies to the home."""
        newest_number = parse_newest_number(installation_id)
        numbers = [number for number in self._list_numbers(traits) if number <= newest_number]
        return self._merge_rollouts(numbers).id == installation_id.removesuffix(INCOMPLETE_SUFFIX)

    def count_withdrawals(self) -> int:
        return sum(rollout.is_withdrawn for rollout in self.rollouts)

    def _list_numbers(self, traits: HomeTraits) -> list[int]:
        return [
            number
            for number, rollout in enumerate(self.rollouts, start=1)
            if not rollout.is_withdrawn and rollout.selects_home(traits)
        ]

    def _merge_rollouts(self, numbers: Sequence[int]) -> Installation:
        if not numbers:
            return Installation()
        names, profile = [self.rollouts[number - 1].profile for number in numbers], Profile()
        for name in names:
            profile = profile.merge_profile(self.profiles[name])
        digest = hashlib.sha256(msgspec.json.encode((numbers, names))).hexdigest()
        return Installation(f"{numbers[-1]}-{digest[:12]}", names[-1], profile, tuple(numbers))


class SignedPlan(msgspec.Struct, frozen=True):
    metadata: bytes
    """TUF's `targets` metadata, whose only target is `content`."""
    content: bytes
    """A `Plan` in JSON."""

    def decode_plan(self) -> Plan:
        """Return the plan without verifying it, or raise `ValueError`."""
        return msgspec.json.decode(self.content, type=Plan)
