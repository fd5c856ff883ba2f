"""Deploys metros on loopback, with the commands and files of docs/deployment.md."""

import asyncio
import hashlib
import shlex
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

import tomli_w

from .processes import HEARTHLINE, ServiceManager

MODEL = "hearthline-8b"
PREVIOUS_RELEASE_COMMIT = "67aa66a"
TENANTS = ("acme", "globex", "initech", "hooli", "soylent", "umbrella", "vandelay")
"""The first two behave well."""
RATE_TENANT, BATCH_TENANT, CONVERSATION_TENANT, SPEND_TENANT = TENANTS[3:]
RATE_LIMIT_PER_S, SPEND_LIMIT_CENTS = 1, 5
PRICE = {"input": 2, "cached_input": 1, "output": 4, "batch_multiplier": 0.5}
TOKENIZER_PATH = (
    Path(__file__).parents[2] / "src/hearthline/testbed/fake_engine/tokenizer/tokenizer.json"
)
API_KEYS = {tenant: f"hl-test-key-of-{tenant}" for tenant in TENANTS}
SLOT_COUNT, IDLE_WATTS, WATTS_PER_SLOT = 12, 50, 25
FULL_WATTS = IDLE_WATTS + SLOT_COUNT * WATTS_PER_SLOT
ENGINE = {
    "slots": SLOT_COUNT,
    "context_tokens": 32768,
    "prefill_tokens_per_s": 40_000,
    "decode_tokens_per_s": 30,
}
FAKETIME_ENVIRONMENT = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_CACHE_DURATION": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}
HAPROXY_CONFIG = """\
global
  nbthread 1
  maxconn 2000
defaults
  mode http
  timeout connect 1s
  timeout client 11m
  timeout server 11m
  balance leastconn
  default-server inter 1s fall 2 rise 1
  option redispatch 1
  option http-no-delay
  option abortonclose
listen entry
  bind {address}
  use_backend running if {{ nbsrv(entry) eq 0 }}
  option httpchk GET /readyz
{servers}
backend running
{servers}
"""


@dataclass(frozen=True)
class Metro:
    name: str
    router_count: int
    replica_count: int
    """0 selects SQLite."""
    home_count: int
    neighbour: str = ""
    journal_settings: dict = field(default_factory=dict)
    has_managed_engines: bool = False
    ignores_cancels: bool = False
    has_fake_clocks: bool = False
    old_home_count: int = 0
    """How many of the homes run `PREVIOUS_RELEASE_COMMIT`."""

    @property
    def routers(self):
        return [f"{self.name}-router-{index}" for index in range(self.router_count)]

    @property
    def replicas(self):
        return [f"{self.name}-replica-{index}" for index in range(self.replica_count)]

    @property
    def standby(self):
        return f"{self.name}-standby"

    @property
    def homes(self):
        return [f"{self.name}-home-{index}" for index in range(self.home_count)]


def list_home_services(home):
    return [f"{home}-engine", f"{home}-watchdog", home]


class Deployment(ServiceManager):
    """If the first metro has no homes, it is an entry behind HAProxy that forwards to the rest."""

    def __init__(self, directory, record, metros):
        super().__init__(directory, record)
        self.metros = metros
        self.s3_store = None
        """Without it, the routers share the embedded object store."""
        self.admin_keys = {}
        self.routers = [router for metro in metros for router in metro.routers]
        self.homes = record.homes = [home for metro in metros for home in metro.homes]
        record.is_forwarding = not metros[0].homes
        record.old_homes = metros[0].homes[: metros[0].old_home_count]
        record.ignores_cancels = metros[0].ignores_cancels
        record.retention_s = metros[0].journal_settings.get("retention_s", record.retention_s)

    def list_endpoints(self, request, operation):
        if "conversation" in request.fields:
            return self.routers
        if self.record.is_forwarding:
            return ["haproxy"]
        # Without a forwarding table, an idempotency key is scoped to one metro.
        metro = self.metros[request.prompt_tokens % len(self.metros)]
        return metro.routers if operation == "submit" else self.routers

    def get_url(self, name, listener="api"):
        return f"http://{self.get_address(name, listener)}"

    def add_service(self, name, command, config):
        (self.directory / f"{name}.toml").write_text(tomli_w.dumps(config))
        self.get_service(name).command = [HEARTHLINE, *command.split(), "--config", f"{name}.toml"]

    def set_clock_offset(self, name, offset_days):
        """The first call must precede the start of the service."""
        path = self.directory / f"{name}.clock"
        path.with_suffix(".new").write_text(f"+{offset_days}d")
        path.with_suffix(".new").replace(path)
        environment = FAKETIME_ENVIRONMENT | {"FAKETIME_TIMESTAMP_FILE": str(path)}
        self.get_service(name).environment = environment

    async def deploy_metros(self):
        if self.record.old_homes:
            self._extract_previous_release()
        await self.run_command("credentials create-authority authority")
        token_hash = await self.run_command("credentials create-admin-token admin-token")
        metros = [
            {
                "name": metro.name,
                "admin_urls": [self.get_url(name, "admin") for name in metro.routers],
            }
            for metro in self.metros
        ]
        admin_config = {"token_path": "admin-token", "metros": metros}
        (self.directory / "admin.toml").write_text(tomli_w.dumps(admin_config))
        panel_config = {
            "listen": self.get_address("panel", "api"),
            "log_path": "panel.jsonl",
            "budget_watts": dict.fromkeys(self.homes, FULL_WATTS),
        }
        self.add_service("panel", "fake-panel", panel_config)
        self.start_services(["panel"])
        await asyncio.gather(*(self._deploy_metro(metro, token_hash) for metro in self.metros))
        if self.record.is_forwarding:
            self._start_haproxy()
        await self.run_command("status")
        if self.record.accounts:
            await self._create_accounts()

    async def _create_accounts(self):
        for tenant in ("acme", BATCH_TENANT, CONVERSATION_TENANT):
            self.admin_keys[tenant] = (
                await self.run_command(f"key create {tenant} --admin")
            ).split()[0]
        await self.run_command(f"tenant set {RATE_TENANT} --requests-per-s {RATE_LIMIT_PER_S}")
        await self.run_command(f"tenant set {SPEND_TENANT} --spend-limit-cents {SPEND_LIMIT_CENTS}")

    def _extract_previous_release(self):
        command = ["git", "archive", "--prefix=previous-release/", PREVIOUS_RELEASE_COMMIT, "src"]
        archive = subprocess.check_output(command, cwd=Path(__file__).parents[2])
        subprocess.run(["tar", "-x"], input=archive, cwd=self.directory, check=True)

    async def _deploy_metro(self, metro, token_hash):
        options = f"--metro {metro.name} --authority-directory authority --output-directory"
        commands = [
            f"journal issue-credentials {name} {options} {name}-journal"
            + " --host 127.0.0.1" * (name in metro.replicas)
            for name in metro.replicas + metro.routers
        ]
        commands += [f"credentials issue-router {name} {options} {name}" for name in metro.routers]
        await self.run_command(f"{commands[0]} --new-authority")
        await asyncio.gather(*map(self.run_command, commands[1:]))
        for name in metro.replicas:
            self.add_service(name, "journal", self._build_replica_config(metro, name))
        for name in metro.routers:
            self.add_service(name, "router", self._build_router_config(metro, name, token_hash))
        for name in metro.routers + metro.homes if metro.has_fake_clocks else ():
            self.set_clock_offset(name, 0)
        if self.record.accounts:
            command = [HEARTHLINE, "standby", "--socket", f"{metro.standby}.sock"]
            self.get_service(metro.standby).command = command
            self.start_services([metro.standby])
        self.start_services(metro.replicas)
        if metro.replicas:
            await self.run_command(f"journal --config {metro.replicas[0]}.toml bootstrap")
        self.start_services(metro.routers)
        await asyncio.gather(*(self._deploy_home(metro, home) for home in metro.homes))

    def _build_replica_config(self, metro, name):
        listeners = ("client", "peer", "supervisor")
        replicas = [
            {"name": replica}
            | {f"{kind}_address": self.get_address(replica, kind) for kind in listeners}
            for replica in metro.replicas
        ]
        return {
            "name": name,
            "data_directory": f"{name}-data",
            "credentials_directory": f"{name}-journal",
            "replicas": replicas,
        }

    def _build_router_config(self, metro, name, token_hash):
        weights = {other.name: other.home_count for other in self.metros}
        urls = [f"https://{self.get_address(replica, 'client')}" for replica in metro.replicas]
        etcd = {"etcd_endpoints": urls, "credentials_directory": f"{name}-journal"}
        model, standby = {"allowed_fields": ["fake_*"]}, {}
        if self.record.accounts:
            model |= {"price": PRICE, "tokenizer_path": str(TOKENIZER_PATH)}
            standby = {"standby_socket_path": f"{metro.standby}.sock"}
        return standby | {
            "router_id": name,
            "metro": metro.name,
            "credentials_directory": name,
            "admin_token_hashes": [token_hash],
            **{
                f"{kind}_address": self.get_address(name, kind) for kind in ("api", "admin", "link")
            },
            "enrolment": {
                "address": self.get_address(name, "enrolment"),
                "authority_directory": "authority",
            },
            "journal": (etcd if urls else {"sqlite_path": "journal.db"}) | metro.journal_settings,
            "object_store": (
                self.s3_store.build_config(name)
                if self.s3_store
                else {"sqlite_path": "objects.sqlite"}
            ),
            "models": {MODEL: model},
            "forwarding_weights": weights if self.record.is_forwarding else {},
            "tenants": [
                {"name": tenant, "key_hashes": [hashlib.sha256(key.encode()).hexdigest()]}
                for tenant, key in API_KEYS.items()
            ],
            "metros": [
                {
                    "name": other.name,
                    "link_addresses": [self.get_address(peer, "link") for peer in other.routers],
                    "is_neighbour": other.name == metro.neighbour,
                }
                for other in self.metros
                if other != metro
            ],
        }

    async def _deploy_home(self, metro, home):
        engine, watchdog, _ = list_home_services(home)
        common = ENGINE | {"model": MODEL}
        engine_config = {
            "listen": self.get_address(engine, "api"),
            "log_path": f"{engine}.jsonl",
            "decode_slowdown_per_stream": 0.0,
            "ignore_cancels": metro.ignores_cancels,
        }
        gpu = {
            "url": self.get_url(engine),
            "idle_watts": IDLE_WATTS,
            "active_watts": 0,
            "watts_per_slot": WATTS_PER_SLOT,
            "active_requests_metric": "fake_engine_active_requests",
        }
        if metro.has_managed_engines:
            program = self.directory / f"{engine}.sh"
            command = [HEARTHLINE, "fake-engine", "--config", str(program.with_suffix(".toml"))]
            program.write_text(f"#!/bin/sh\nexec {shlex.join(command)}\n")
            program.chmod(0o700)
            gpu |= {"kind": "vllm", "program": str(program), "model_path": str(self.directory)}
        else:
            common["pid_path"] = f"{engine}.pid"
        config = {
            "node_id": home,
            "metro": metro.name,
            "credentials_directory": home,
            "state_directory": f"{home}-state",
            "routers": [self.get_address(name, "link") for name in metro.routers],
            "enrolment_addresses": [self.get_address(name, "enrolment") for name in metro.routers],
            "panel_url": f"{self.get_url('panel')}/homes/{home}",
            "watchdog": "external",
            "engine_user": "root",
            "engines": [common | gpu],
        }
        if home in self.record.old_homes:
            for name in (watchdog, home):
                self.get_service(name).environment = {"PYTHONPATH": "previous-release/src"}
        self.add_service(engine, "fake-engine", common | engine_config)
        self.add_service(watchdog, "node watchdog", config)
        self.add_service(home, "node", config)
        token = await self.run_command(f"home token {home} --metro {metro.name}")
        await self.run_command(f"home enrol --config {home}.toml", f"{token}\n")
        self.start_services(
            [watchdog, home] if metro.has_managed_engines else [engine, watchdog, home]
        )

    def _start_haproxy(self):
        servers = "\n".join(
            f"  server {name} {self.get_address(name, 'api')} check"
            for name in self.metros[0].routers
        )
        config = HAPROXY_CONFIG.format(address=self.get_address("haproxy", "api"), servers=servers)
        (self.directory / "haproxy.cfg").write_text(config)
        self.get_service("haproxy").command = ["haproxy", "-db", "-f", "haproxy.cfg"]
        self.start_services(["haproxy"])
