"""Entries whose fields have versions of their own, so that a change of one undoes no other.

The versions are a further key of the value's map. Release 0.7.0 ignores that key and writes none,
so in its entries every field has the entry's version.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple, TypeAlias

import msgspec

FIELD_KINDS = ("tenants", "models")


class VersionedField(NamedTuple):
    version: int
    value: Any


Fields: TypeAlias = dict[str, VersionedField]


class _Versions(msgspec.Struct):
    field_versions: dict[str, int] = {}


def decode_field_versions(encoded_value: bytes) -> dict[str, int]:
    return msgspec.msgpack.decode(encoded_value, type=_Versions).field_versions


def list_fields(value: msgspec.Struct, versions: Mapping[str, int], default_version: int) -> Fields:
    return {
        name: VersionedField(versions.get(name, default_version), field_value)
        for name, field_value in msgspec.structs.asdict(value).items()
    }


def encode_fields(value_type: type, fields: Fields) -> bytes:
    value = value_type(**{name: field.value for name, field in fields.items()})
    versions = {name: field.version for name, field in fields.items()}
    return msgspec.msgpack.encode(msgspec.to_builtins(value) | {"field_versions": versions})


def merge_fields(first: Fields, second: Fields) -> Fields:
    return {name: max(first[name], second[name], key=_rank_field) for name in first}


def _rank_field(field: VersionedField) -> tuple[int, bytes]:
    return field.version, msgspec.msgpack.encode(field.value)
