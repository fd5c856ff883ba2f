"""The content of each configuration file of a fleet. Nothing here reads or writes a file."""

import re
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import tomli_w

from hearthline.config import Config, ConfigError, load_config
from hearthline.deployment.admin_config import AdminConfig, MetroAddresses
from hearthline.deployment.fleet_file import (
    DEFAULT_STATE_DIRECTORY,
    Entry,
    FleetFile,
    Machine,
    format_address,
)
from hearthline.node.config import NodeConfig
from hearthline.replica.config import ReplicaConfig, SupervisorConfig
from hearthline.router.config import AdminToken, RouterConfig, StandbyPeer, list_other_metros

ADMIN_TOKEN_FILE = "admin-token"
OBJECT_STORE_FILES = {
    "credentials_path": "object-store/credentials",
    "authority_path": "object-store/authority.pem",
}
"""The path of each file of `[object_store]`, by key, in the bundle of a machine with routers."""

_HAPROXY_SERVER = re.compile(rb"^(  server router-(\d+) )(\S+)", re.MULTILINE)
_HAPROXY_CONFIG = """\
global
  default-path config
  maxconn 50000
  no strict-limits
  ssl-default-bind-options ssl-min-ver TLSv1.2

defaults
  mode http
  # Without this, the kernel holds tokens for up to 200 ms.
  option http-no-delay
  option abortonclose
  timeout connect 200ms
  # With `tcp-ut`, a silent machine's connections close after 2 s. A paused router's stay open.
  option srvtcpka
  srvtcpka-idle 1s
  srvtcpka-intvl 1s
  srvtcpka-cnt 2
  timeout http-request 10s
  timeout http-keep-alive 75s
  # A reply may take as long as its request's timeout of an hour.
  timeout client 65m
  timeout server 65m
  timeout check 300ms
  # With `leastconn`, a router that has just started, or that refuses, gets every new request.
  balance roundrobin
  http-reuse safe
  # Only a failed connection is retried, because a repeated request could run twice.
  retries 3
  option redispatch 1

frontend api
  # Without `tcp-ut`, HAProxy accepts a whole answer for a silent client, which is then billed.
  bind {address} ssl crt certificate.pem tcp-ut 30s
  # A router then takes the reset with which HAProxy closes a connection as an acknowledgement.
  http-request set-header Via "1.1 hearthline-haproxy"
  # An unready router still answers for stored requests, and names the cause of a refusal.
  use_backend running if {{ nbsrv(ready) eq 0 }}
  default_backend ready

backend ready
  option httpchk
  http-check send meth GET uri /readyz ver HTTP/1.1 hdr Host localhost
  default-server check inter 200ms fastinter 100ms fall 2 rise 1
{servers}
backend running
  default-server check inter 1s fall 2 rise 1
{servers}"""


def format_router_config(
    fleet: FleetFile,
    metro: Entry,
    machine: Machine,
    index: int,
    tokens: Sequence[AdminToken],
    standby_peers: Sequence[StandbyPeer],
) -> bytes:
    ports = machine.ports
    addresses = {each.name: each.link_addresses for each in fleet.all_metros}
    table = {
        "router_id": f"{machine.name}-{index}",
        "metro": metro.name,
        "credentials_directory": f"router-{index}/credentials",
        "api_address": f"127.0.0.1:{ports.router_api + index}",
        "standby_socket_path": f"{machine.state_directory}/standby.sock",
        "standby_peers": standby_peers,
        "link_address": format_address(machine.listen_host, ports.link + index),
        "advertised_link_address": format_address(machine.public_host, ports.link + index),
        "admin_address": format_address(machine.private_host, ports.admin + index),
        "admin_tls": True,
        "admin_tokens": tokens,
        "forwarding_weights": fleet.forwarding_weights,
        "journal": {
            "etcd_endpoints": [f"https://{each.client_address}" for each in _list_replicas(metro)],
            "credentials_directory": f"router-{index}/journal-credentials",
            "witness_directory": machine.state_directory,
        },
        "object_store": _build_object_store_table(fleet),
        "metros": list_other_metros(metro.name, addresses, fleet.list_neighbours(metro.name)),
    }
    if machine.enrols_homes and index == 0:
        address = format_address(machine.listen_host, ports.enrolment)
        table["enrolment"] = {"address": address, "authority_directory": "issuer"}
    return _format_config(RouterConfig, table, fleet.router, "router")


def format_replica_config(fleet: FleetFile, metro: Entry, machine: Machine) -> bytes:
    table: dict[str, object] = {
        "name": machine.name,
        "data_directory": f"{machine.state_directory}/journal",
        "credentials_directory": "journal-credentials",
        "replicas": _list_replicas(metro),
    }
    if machine.router_count:  # Other machines lack the credentials, or the embedded store's file.
        table["object_store"] = _build_object_store_table(fleet)
    return _format_config(SupervisorConfig, table, fleet.replica, "replica")


def format_admin_config(fleet: FleetFile) -> bytes:
    metros = [
        MetroAddresses(
            metro.name,
            tuple(f"https://{address}" for address in metro.admin_addresses),
            tuple(metro.list_enrolling_addresses("link")),
            tuple(metro.list_enrolling_addresses("enrolment")),
        )
        for metro in fleet.all_metros
    ]
    for name, hardware in fleet.hardware.items():
        format_node_config("home", metros[0], name, hardware)
    table = {"token_path": ADMIN_TOKEN_FILE, "trust_directory": ".", "metros": metros}
    return _format_config(AdminConfig, table, {"hardware": fleet.hardware}, "hardware")


def format_node_config(
    node_id: str, metro: MetroAddresses, hardware_name: str, hardware: Mapping[str, Any]
) -> bytes:
    table = {
        "node_id": node_id,
        "metro": metro.name,
        "credentials_directory": f"{DEFAULT_STATE_DIRECTORY}/credentials",
        "state_directory": f"{DEFAULT_STATE_DIRECTORY}/state",
        "routers": metro.link_addresses,
        "enrolment_addresses": metro.enrolment_addresses,
        "watchdog": "external",
        "engine_user": "hearthline-engine",
    }
    return _format_config(NodeConfig, table, hardware, f"hardware.{hardware_name}")


def format_machine_haproxy_config(machine: Machine) -> bytes:
    ports = machine.ports
    addresses = [f"127.0.0.1:{ports.router_api + index}" for index in range(machine.router_count)]
    return format_haproxy_config(f"{machine.listen_host}:{ports.api}", addresses)


def format_haproxy_config(address: str, router_addresses: Sequence[str]) -> bytes:
    # HAProxy 2.6 ignores `tcp-ut` on a `default-server` line.
    lines = (f"  server router-{i} {each} tcp-ut 2s\n" for i, each in enumerate(router_addresses))
    servers = "".join(lines)
    return _HAPROXY_CONFIG.format(address=address, servers=servers).encode()


def parse_haproxy_servers(content: bytes) -> dict[int, bytes]:
    """Return each router's address, by its index."""
    return {int(match[2]): match[3] for match in _HAPROXY_SERVER.finditer(content)}


def replace_haproxy_servers(content: bytes, addresses: Mapping[int, bytes]) -> bytes:
    return _HAPROXY_SERVER.sub(lambda m: m[1] + addresses.get(int(m[2]), m[3]), content)


def format_prometheus_config(fleet: FleetFile) -> bytes:
    """Return JSON, which is also YAML."""
    job = {
        "job_name": "hearthline",
        "scrape_interval": "15s",
        "scheme": "https",
        "tls_config": {"ca_file": "authority.pem"},
        "authorization": {"credentials_file": ADMIN_TOKEN_FILE},
        "static_configs": [
            {"targets": metro.admin_addresses, "labels": {"metro": metro.name}}
            for metro in fleet.all_metros
        ],
    }
    content = {"rule_files": ["alerts.yml"], "scrape_configs": [job]}
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"


def _build_object_store_table(fleet: FleetFile) -> dict[str, str]:
    table = msgspec.to_builtins(fleet.resolve_object_store(), enc_hook=str)
    return {key: OBJECT_STORE_FILES.get(key, value) for key, value in table.items()}


def _list_replicas(metro: Entry) -> list[ReplicaConfig]:
    return [
        ReplicaConfig(
            each.name,
            *(format_address(each.private_host, each.ports.journal + i) for i in range(3)),
        )
        for each in metro.replicas
    ]


def _format_config(
    config_type: type[Config], generated: Mapping[str, Any], added: Mapping[str, Any], source: str
) -> bytes:
    """Return valid TOML, or raise `ConfigError`. `added` is the fleet file's table `source`."""
    table = _merge_tables(msgspec.to_builtins(generated), added, source)
    try:
        load_config(None, config_type, table)
    except ConfigError as error:
        raise ConfigError(f"[{source}] in the fleet file: {error.__cause__}") from error
    return tomli_w.dumps(table).encode()


def _merge_tables(table: dict[str, Any], added: Mapping[str, Any], source: str) -> dict[str, Any]:
    for key, value in added.items():
        if key not in table:
            table[key] = value
        elif key == "journal" and isinstance(value, dict):
            _merge_tables(table[key], value, f"{source}.{key}")
        else:
            raise ConfigError(f"[{source}] in the fleet file sets `{key}`, which is generated")
    return table
