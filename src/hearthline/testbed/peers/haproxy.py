"""HAProxy with least connections, among the GPUs that are fast enough for the prompt.

HAProxy's own `balance leastconn` ignores weights among idle servers. So each prefill rate gets a
backend of its own, and the frontend picks the backend with the lowest (connections per server + 1)
* sqrt(rate), which leaves the fastest GPUs to long prompts. That cost is multiplied for a backend
that is too slow for the size of the request's body. See journal/peers.md.
"""

import math
import random
import shutil
from collections.abc import Sequence
from urllib.parse import urlsplit

from hearthline.config import ConfigError
from hearthline.testbed.fake_engine.prefix_cache import BYTES_PER_TOKEN
from hearthline.testbed.grouping import group_by
from hearthline.testbed.peers.config import Backend, ProxyConfig

_SAFE_PREFILL_S = 0.42
_UNSAFE_COST_FACTOR = 4
_MAX_PREFILL_S = 0.6
"""A backend that needs longer for a prompt is chosen only if all healthy backends do."""
_TOO_SLOW_COST_SCALE = 10**9
"""Divided by the rate, so that among backends that are too slow the faster ones cost less."""
_MAX_COST = 10**18

_PREAMBLE = """\
global
  nbthread 1
  maxconn 9000
  no strict-limits
  spread-checks 10
  # A request is retried only if it fits in one buffer. 16,384 tokens are 64 KiB.
  tune.bufsize 131072

defaults
  mode http
  # Without this, the kernel holds tokens for up to 200 ms.
  option http-no-delay
  option http-buffer-request
  option abortonclose
  timeout connect 2s
  # Excludes homes on gray links.
  timeout check 200ms
  timeout client 10m
  timeout server 10m
  http-reuse always
  retries 3
  option redispatch 1
  retry-on conn-failure empty-response 503
  option httpchk GET /health
  default-server check inter 1s fall 1 rise 1 pool-purge-delay 10m
  # A retry stays within its backend. This limits the errors of a backend's last server to one.
  default-server observe layer7 error-limit 1 on-error mark-down

frontend admin
  bind {host}:{admin_port}
  stats enable
  stats uri /

frontend api
  bind {host}:{port}
  monitor-uri /readiness
  http-request set-var(txn.lowest_cost) int({max_cost})
"""

# Division by 0 healthy servers gives the largest integer, and the other converters saturate.
_BACKEND_CHOICE = """\
  http-request set-var(txn.server_count) nbsrv({name})
  http-request set-var(txn.cost) be_conn({name}),div(txn.server_count),add(1),mul({unit_cost})
  http-request set-var(txn.cost) var(txn.cost),mul({factor}) if {{ req.body_size gt {safe_bytes} }}
  http-request set-var(txn.cost) var(txn.cost),mul({penalty}) if {{ req.body_size gt {max_bytes} }}
  http-request set-var(txn.backend) str({name}) if {{ var(txn.cost),sub(txn.lowest_cost) lt 0 }}
  http-request set-var(txn.lowest_cost) var(txn.cost) if {{ var(txn.backend) -m str {name} }}
"""


def find_program() -> list[str]:
    """Return the start of the command line, or raise `ConfigError`."""
    path = shutil.which("haproxy") or shutil.which("haproxy", path="/usr/sbin:/usr/local/sbin")
    if path is None:
        raise ConfigError("policy haproxy needs HAProxy 2.6 or later: apt-get install haproxy")
    return [path]


def prepare_arguments(config: ProxyConfig) -> list[str]:
    """Write the configuration file and return the rest of the command line."""
    config.directory.mkdir(parents=True, exist_ok=True)
    path = config.directory / "haproxy.cfg"
    path.write_text(_render_config(config))
    return ["-db", "-f", str(path)]


def _render_config(config: ProxyConfig) -> str:
    backends_by_rate = group_by(config.backends, lambda backend: backend.prefill_tokens_per_s)
    frontend = _PREAMBLE.format(
        host=config.host, port=config.port, admin_port=config.admin_port, max_cost=_MAX_COST
    )
    sections = []
    for rate in sorted(backends_by_rate, reverse=True):
        name = f"prefill_{rate}"
        frontend += _BACKEND_CHOICE.format(
            name=name,
            unit_cost=math.ceil(100 * math.sqrt(rate)),  # HAProxy computes in integers.
            factor=_UNSAFE_COST_FACTOR,
            safe_bytes=int(rate * _SAFE_PREFILL_S * BYTES_PER_TOKEN),
            penalty=math.ceil(_TOO_SLOW_COST_SCALE / rate),
            max_bytes=int(rate * _MAX_PREFILL_S * BYTES_PER_TOKEN),
        )
        sections.append(_render_backend(name, backends_by_rate[rate], config))
    # Used only while every check fails, as when all links are gray.
    sections.append(_render_backend("unchecked", config.backends, config, " no-check observe none"))
    frontend += "  use_backend %[var(txn.backend)]\n  default_backend unchecked\n"
    return "\n".join([frontend, *sections])


def _render_backend(
    name: str, backends: Sequence[Backend], config: ProxyConfig, options: str = ""
) -> str:
    # Ties go to the servers in order. With one order, all instances would pick the same server.
    shuffled = random.Random(f"{config.host}:{config.port}").sample(backends, len(backends))
    servers = "".join(
        "  server {0} {0} maxconn {1}{2}\n".format(urlsplit(each.url).netloc, each.slots, options)
        for each in shuffled
    )
    return f"backend {name}\n  balance leastconn\n{servers}"
