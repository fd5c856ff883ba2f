"""`hearthline model`."""

import functools
import http.client
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar, get_args

import click
import msgspec

from hearthline.billing.prices import Price
from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.cli._registry import FleetClient
from hearthline.config import ConfigError, load_config
from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder, translate_request
from hearthline.protocol.engine_request import rebuild_request
from hearthline.protocol.events import get_message_text
from hearthline.protocol.normalization import Sampling
from hearthline.registry.changes import SetModel
from hearthline.registry.models import MAX_CANARY_COUNT, Canary, Capability, Model, Quantization
from hearthline.router.audit.evidence import CANARY_TOKENS
from hearthline.router.catalogue import ModelList

_VARIANT_COUNT = 12
_VARIANT_TEMPERATURE = 0.15
"""Sampling at this temperature takes the branches that rounding errors take at temperature 0."""
_RECORDING_THREAD_COUNT = 4
_RECORDING_TIMEOUT_S = 120.0
_T = TypeVar("_T")


@click.group()
def command() -> None:
    """Manage the model catalogue, with no restart."""


@command.command("add")
@click.argument("name")
@click.option(
    "--allow-field",
    "allowed_fields",
    metavar="PATTERN",
    multiple=True,
    help="A further request field that may reach the engine, such as 'dry_*'. Repeatable.",
)
@click.option("--context-tokens", type=int, help="[default: the largest among the homes]")
@click.option(
    "--capabilities",
    metavar="LIST",
    help=f"'none', or some of {','.join(get_args(Capability))}.  [default: the engine decides]",
)
@click.option(
    "--sampling",
    metavar="LIST",
    help="Values for the sampling fields that a request omits, such as temperature=0.6,top_k=20."
    "  [default: OpenAI's]",
)
@click.option("--canaries", type=Path, help="The file from `model record`. It turns audits on.")
@click.option(
    "--version", help="--canaries is only for this version. Without it, removes that version's."
)
@click.option(
    "--tokenizer", "tokenizer_path", metavar="PATH", help="tokenizer.json, on the routers."
)
@click.option("--max-tokens-per-s", type=float, help="The highest possible rate.  [default: 2000]")
@click.option(
    "--kv-cache-bits", type=int, help="8 or 16.  [default: 16 on vLLM, 8 on the other engines]"
)
@click.option(
    "--price",
    metavar="LIST",
    help="'none', or USD per million tokens, such as input=0.02,cached_input=0.01,output=0.04,"
    "batch_multiplier=0.5. It needs a tokenizer.",
)
@click.option("--alias", "aliases", multiple=True, help="A further name. Repeatable; '' for none.")
@click.option("--display-name", help="For /v1/models.")
@click.option("--hugging-face-id", help="For /v1/models.")
@click.option("--quantization", type=click.Choice(get_args(Quantization)), help="For /v1/models.")
@click.option("--replace", is_flag=True, help="Reset the settings that have no flag.")
@_admin.metro_options
def add_model(
    metros: list[MetroClient], name: str, replace: bool, version: str | None, **flags: Any
) -> None:
    """Catalogue the model NAME, or change those of its settings that have a flag."""
    if flags["canaries"]:
        flags["canaries"] = _read_canaries(flags["canaries"])
    if (names := flags["capabilities"]) is not None:
        flags["capabilities"] = [] if names == "none" else names.replace(",", " ").split()
    if flags["sampling"] is not None:
        flags["sampling"] = _parse_numbers("--sampling", flags["sampling"], Sampling)
    flags["allowed_fields"] = flags["allowed_fields"] or None
    flags["aliases"] = [*filter(None, flags["aliases"])] if flags["aliases"] else None
    flags = {key: value for key, value in flags.items() if value is not None}
    if (text := flags.get("price")) is not None:
        flags["price"] = None if text == "none" else _parse_numbers("--price", text, Price)
    entries, claimed_names = _fetch_catalogue(fleet := FleetClient(metros))
    if version:
        entry, canaries = entries.get(name), flags.pop("canaries", None)
        versions = entry.version_canaries if entry and not replace else {}
        versions = {key: each for key, each in (versions | {version: canaries}).items() if each}
        flags["version_canaries"] = versions
    # A price is valid only with a tokenizer, which an earlier command may have set.
    kept = {} if replace else {"tokenizer_path": entries.get(name, Model()).tokenizer_path}
    model = load_config(None, Model, kept | flags)
    _set_model(fleet, name, model, claimed_names, None if replace else [*flags])


@command.command("remove")
@click.argument("name")
@_admin.metro_options
def remove_model(metros: list[MetroClient], name: str) -> None:
    """Refuse new requests for the model NAME. Accepted requests finish."""
    fleet = FleetClient(metros)
    entries, claimed_names = _fetch_catalogue(fleet)
    if name not in entries and name not in claimed_names:
        raise _admin.AdminError(f"no metro serves a model {name!r}; see `hearthline model list`")
    _set_model(fleet, name, Model(is_removed=True), claimed_names)


@command.command("list")
@_admin.json_option
@_admin.metro_options
def list_models(metros: list[MetroClient], as_json: bool) -> None:
    """Show the models that each metro serves."""
    _admin.fetch_from_metros(
        metros, "/models", ModelList, _admin.print_json if as_json else _print_models
    )


@command.command("record")
@click.argument("name")
@click.argument("prompts_path", metavar="PROMPTS", type=Path)
@click.option(
    "--engine-url", required=True, help="A trusted engine, set up like those of the homes."
)
def record_canaries(name: str, prompts_path: Path, engine_url: str) -> None:
    """Print canaries for the model NAME. The text file PROMPTS has one prompt on each line."""
    prompts = list(
        dict.fromkeys(filter(None, map(str.strip, _read_text(prompts_path).splitlines())))
    )
    if not 1 <= len(prompts) <= MAX_CANARY_COUNT:
        raise ConfigError(
            f"{prompts_path} has {len(prompts)} prompts, expected 1 to {MAX_CANARY_COUNT}"
        )
    url = engine_url.rstrip("/").removesuffix("/v1")
    with ThreadPoolExecutor(_RECORDING_THREAD_COUNT) as executor:
        _admin.print_json(list(executor.map(functools.partial(_record_canary, url, name), prompts)))


def _parse_numbers(option: str, text: str, struct_type: type[_T]) -> _T:
    pairs = (each.partition("=") for each in text.replace(",", " ").split())
    try:
        return msgspec.convert({name: value for name, _, value in pairs}, struct_type, strict=False)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{option} {text!r} is no valid list of NAME=NUMBER: {error}") from error


def _record_canary(root_url: str, name: str, prompt: str) -> Canary:
    fields = {"model": name, "messages": [{"role": "user", "content": prompt}]}
    url, answers, is_ollama = f"{root_url}/v1/chat/completions", [], False
    try:
        for seed, temperature in enumerate([0.0, *[_VARIANT_TEMPERATURE] * _VARIANT_COUNT]):
            options = {"max_tokens": CANARY_TOKENS, "temperature": temperature, "seed": seed}
            request = rebuild_request({**fields, **options}, ())
            if not is_ollama:
                completion = msgspec.json.decode(_post_json(url, request), type=dict[str, Any])
                message = completion["choices"][0]["message"]
                is_ollama = completion.get("system_fingerprint") == "fp_ollama"
            if is_ollama:  # Only its native API takes the sampling options that the agent sends.
                url = root_url + OllamaAdapter.chat_path
                body = translate_request(request) | {"model": name, "stream": False}
                reply = _post_json(url, body) + b"\n"
                chunk, *_ = OllamaStreamDecoder().decode_chunks(reply)
                completion = chunk or {}
                message = completion["choices"][0]["delta"]
            answers.append(get_message_text(message))
        prompt_tokens = completion["usage"]["prompt_tokens"]
        return Canary(prompt, tuple(dict.fromkeys(answers)), prompt_tokens=prompt_tokens)
    except (
        OSError,
        http.client.HTTPException,
        ValueError,
        LookupError,
        TypeError,
        EngineError,
    ) as error:
        raise click.ClickException(
            f"{url} failed for the prompt {prompt[:60]!r}: {error}"
        ) from error


def _post_json(url: str, fields: dict[str, Any]) -> bytes:
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(url, msgspec.json.encode(fields), headers)
    with urllib.request.urlopen(request, timeout=_RECORDING_TIMEOUT_S) as response:
        return bytes(response.read())


def _read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except (OSError, ValueError) as error:
        raise ConfigError(f"{path}: {error}") from error


def _read_canaries(path: Path) -> list[Canary]:
    try:
        return msgspec.json.decode(_read_text(path), type=list[Canary])
    except msgspec.DecodeError as error:
        raise ConfigError(f"{path} is not a JSON array of canaries: {error}") from error


def _fetch_catalogue(fleet: FleetClient) -> tuple[dict[str, Model], set[str]]:
    """Return the registry's models or, if it has none, the names that homes claim.

    The first entry ends every metro's claims, so each must answer then.
    """
    fleet.read_head()
    if entries := fleet.read_table("models", Model):
        return entries, set()
    results = _admin.call_concurrently(
        lambda metro: metro.call_any_router("/models", ModelList), _admin.list_all_metros()
    )
    if causes := [f"{m.name}: {e.message}" for m, e in results if isinstance(e, _admin.AdminError)]:
        raise _admin.AdminError(f"cannot read the models, so nothing changed: {'; '.join(causes)}")
    return {}, {name for _, each in results if isinstance(each, ModelList) for name in each.models}


def _set_model(
    fleet: FleetClient,
    name: str,
    model: Model,
    claimed_names: set[str],
    changed_fields: list[str] | None = None,
) -> None:
    claimed = sorted(claimed_names - {name})
    fields = {
        "name": name,
        "model": model,
        "claimed_names": claimed,
        "changed_fields": changed_fields,
    }
    fleet.apply_change(load_config(None, SetModel, fields))
    if claimed:
        click.echo(f"Also catalogued the models that homes served until now: {claimed}", err=True)


def _print_models(lists: dict[str, ModelList]) -> None:
    rows: list[tuple[object, ...]] = [
        (
            "METRO",
            "MODEL",
            "SOURCE",
            "CONTEXT",
            "CAPABILITIES",
            "CANARIES",
            "ALLOWED FIELDS",
            "PRICE",
            "ALIASES",
        )
    ]
    for metro, item in lists.items():
        source = "catalogue" if item.has_entries else "homes"
        for name, model in item.models.items():
            names = ("unknown",) if model.capabilities is None else model.capabilities
            settings = (
                model.context_tokens or "homes'",
                ",".join(names) or "none",
                len(model.canaries),
            )
            label = name if name.isprintable() else ascii(name)
            numbers = msgspec.to_builtins(model.price) or {}
            price = ",".join(f"{key}={value:g}" for key, value in numbers.items())
            lists_text = " ".join(model.allowed_fields), price, " ".join(model.aliases)
            rows.append((metro, label, source, *settings, *lists_text))
    _admin.print_table(rows)
