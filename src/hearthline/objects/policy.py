"""The S3 policy that gives one metro's routers only the objects that they need."""

from collections.abc import Sequence

import msgspec

from hearthline.objects.identity import IDENTITY_PATH

_METRO_DIRECTORIES = (
    "batches",
    "claims/archive",
    "clock/log",
    "conversations",
    "daily-totals",
    "erased",
    "erasing",
    "index",
    "ledger",
    "log",
    "outcomes",
    "parquet",
    "ranges",
    "tenant-rows",
    "totals",
    "usage",
)
"""The directories in which each metro has an object or a subdirectory with its name."""
_CREATE_ONLY_PATHS = (IDENTITY_PATH, "registry/*")
_REPLACEABLE_PATHS = (
    "claims/homes",
    "releases/*",
)
_SCRATCH_PATHS = ("checks/*",)
_PREFIXES = tuple(
    f"{path.removesuffix('/*')}/"
    for path in (*_METRO_DIRECTORIES, *_CREATE_ONLY_PATHS, *_REPLACEABLE_PATHS, *_SCRATCH_PATHS)
)


def is_in_policy(path: str) -> bool:
    """Return whether the policy of some metro covers the object or directory `path`."""
    return f"{path}/".startswith(_PREFIXES)


def format_policy(bucket: str, prefix: str, metro_names: Sequence[str]) -> bytes:
    """Return an identity policy in JSON. A renamed metro also needs its earlier names."""
    bucket_name = f"arn:aws:s3:::{bucket}"
    root = "/".join(filter(None, [bucket_name, prefix.rstrip("/")]))

    def allow_actions(actions: Sequence[str], paths: Sequence[str]) -> dict[str, object]:
        resources = [f"{root}/{path}" for path in paths]
        return {
            "Effect": "Allow",
            "Action": [f"s3:{a}Object" for a in actions],
            "Resource": resources,
        }

    own_paths = [
        f"{directory}/{name}{suffix}"
        for name in metro_names
        for directory in _METRO_DIRECTORIES
        for suffix in ("", "/*")
    ]
    statements = [
        {
            "Effect": "Allow",
            "Action": ["s3:ListBucket"],
            "Resource": [bucket_name, f"{bucket_name}/*"],
        },
        allow_actions(["Get", "Put", "Delete"], [*own_paths, *_SCRATCH_PATHS]),
        allow_actions(["Get", "Put"], _REPLACEABLE_PATHS),
        allow_actions(["Get"], _CREATE_ONLY_PATHS),
        allow_actions(["Put"], _CREATE_ONLY_PATHS)
        | {"Condition": {"Null": {"s3:if-none-match": "false"}}},
    ]
    policy = {"Version": "2012-10-17", "Statement": statements}
    return msgspec.json.format(msgspec.json.encode(policy)) + b"\n"
