"""A fleet file on loopback, and the processes that run its generated files without systemd."""

import contextlib
import re
import shlex
import shutil
import ssl
import subprocess
import tomllib
from pathlib import Path

import openai
import tomli_w

from hearthline.config import load_config
from hearthline.deployment.fleet_file import FleetFile
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.testbed.cluster.ports import PortReservations
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.commands import HEARTHLINE
from tests.support.operations import invoke_command, run_program
from tests.support.operator_commands import EXAMPLE_PATH
from tests.support.s3 import write_credentials
from tests.support.waiting import wait_until

HOST = "127.0.0.1"
PORT_NAMES = ("api", "router_api", "admin", "link", "enrolment", "journal")


def write_api_certificate(directory: Path) -> None:
    """Write the files that deploy/fleet.toml names, and `api/authority.pem`."""
    api_directory, identity = directory / "api", Identity(Role.JOURNAL, "api", "public")
    Authority.create(api_directory).issue_credentials(api_directory, identity, [HOST])
    certificate, marker, key = (
        (api_directory / "credential.pem").read_text().partition("-----BEGIN P")
    )
    (api_directory / "fullchain.pem").write_text(certificate)
    (api_directory / "key.pem").write_text(marker + key)
    example = load_config(EXAMPLE_PATH, FleetFile)
    for machine_id in (*example.machines, "denver/r3"):  # Tests add that machine.
        (api_directory / machine_id).mkdir(parents=True, exist_ok=True)
        for name in ("fullchain.pem", "key.pem"):
            shutil.copy(api_directory / name, api_directory / machine_id)
    for metro in example.all_metros:
        write_credentials(directory / f"s3-credentials-{metro.name}", key_id=f"key-of-{metro.name}")


class GeneratedFleet(contextlib.ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory, self.path = directory, directory / "fleet.toml"
        self.program = HEARTHLINE
        """The release that runs commands and units."""
        self.processes: dict[str, subprocess.Popen] = {}
        self.ports = self.enter_context(contextlib.closing(PortReservations()))
        self.table = {"public_host": HOST, "private_host": HOST, "hardware": {}}
        self.table |= {"api_certificate_path": "api/fullchain.pem", "api_key_path": "api/key.pem"}
        write_api_certificate(directory)

    def __exit__(self, *details):
        for name, process in self.processes.items():
            if not name.endswith("haproxy"):  # Its master must stop its worker.
                process.kill()
        return super().__exit__(*details)

    def build_machine(self, name: str, **keys: object) -> dict:
        ports = {port_name: self._reserve_port_range() for port_name in PORT_NAMES}
        state_directory = self.directory / f"{name}-state"
        state_directory.mkdir()
        paths = {"listen_host": HOST, "state_directory": str(state_directory)}
        return {"name": name, "ports": ports, **paths, **keys}

    def add_hardware(self, name: str) -> None:
        """Start a fake engine and panel, which one home with this hardware can use."""
        engine_address, panel_address = (f"{HOST}:{self.ports.reserve_free_port()}" for _ in "ab")
        pid_path = str(self.directory / f"{name}.pid")
        for command, config in {
            "fake-engine": {"listen": engine_address, "pid_path": pid_path},
            "fake-panel": {"listen": panel_address, "budget_watts": {"home": 1000}},
        }.items():
            path = self.directory / f"{name}-{command}.toml"
            path.write_text(tomli_w.dumps(config))
            self.start_process(path.stem, *HEARTHLINE, command, "--config", path)
        engine = {"url": f"http://{engine_address}", "model": MODEL, "pid_path": pid_path}
        engine |= {"slots": 8, "context_tokens": 4096, "idle_watts": 1, "watts_per_slot": 1}
        engine |= {"prefill_tokens_per_s": 3800, "decode_tokens_per_s": 110}
        panel_url = f"http://{panel_address}/homes/home"
        self.table["hardware"][name] = {"panel_url": panel_url, "engines": [engine]}

    def run_command(self, *arguments: object, exit_code=0, stdin=None):
        if self.program == HEARTHLINE:
            return invoke_command(*arguments, exit_code=exit_code, stdin=stdin)
        command = [*self.program, *map(str, arguments)]
        result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=60)
        assert result.returncode == exit_code, result.stdout + result.stderr
        return result

    def generate_files(self, *options: str) -> str:
        self.path.write_text(tomli_w.dumps(self.table))
        return self.run_command("deploy", "generate", self.path, *options).stdout

    def get_bundle_directory(self, machine_id: str) -> Path:
        return self.directory / "generated/machines" / machine_id

    def get_admin_options(self, token_name: str = "admin") -> tuple[str, Path]:
        return "--admin-config", self.directory / "generated/operators" / token_name / "admin.toml"

    def run_admin_command(self, *arguments: object, token_name="admin", exit_code=0):
        options = self.get_admin_options(token_name)
        return self.run_command(*arguments, *options, exit_code=exit_code)

    def start_process(self, name: str, *command: object) -> None:
        self.processes[name] = self.enter_context(run_program(command, self.get_log_path(name)))

    def get_log_path(self, name: str) -> Path:
        return self.directory / f"{name.replace('/', '-')}.log"

    def wait_for_log(self, name: str, text: str, count: int = 1) -> None:
        wait_until(lambda: self.get_log_path(name).read_text().count(text) >= count)

    def start_units(self, machine_id: str, prefix: str, gets_updates: bool = True) -> None:
        """Run the `ExecStart` of the machine's units. The processes are named MACHINE_ID/UNIT."""
        directory = self.get_bundle_directory(machine_id)
        if not gets_updates:
            directory = shutil.copytree(directory, self.directory / "copies" / machine_id)
        units = (directory / "systemd/enabled-units").read_text()
        for unit in re.findall(rf"hearthline-({prefix}.*)\.service", units):
            template, separator, instance = unit.partition("@")
            text = (directory / f"systemd/hearthline-{template}{separator}.service").read_text()
            line = re.search(r"^ExecStart=(.*)", text, re.MULTILINE)[1].replace("%i", instance)
            line = line.replace("/opt/hearthline/bin/hearthline", shlex.join(self.program))
            line = line.replace("/etc/hearthline", str(directory))
            self.start_process(f"{machine_id}/{unit}", *shlex.split(line))

    def install_home(self, node_id: str, metro: str) -> Path:
        """Return the installed file, with its paths moved below the home's root directory."""
        arguments = "home", "token", node_id, "--metro", metro, "--hardware", node_id
        token, root = self.run_admin_command(*arguments).stdout, self.directory / node_id
        self.run_command("home", "install", "--root", root, stdin=token)
        path = root / "etc/hearthline/node.toml"
        table = tomllib.loads(path.read_text().replace("/var/lib/", f"{root}/var/lib/"))
        del table["engine_user"]
        if self.program == HEARTHLINE:  # The home may run release 0.8.0, which knows neither key.
            assert table.pop("hardware") == node_id
            assert Path(table.pop("releases_directory")).is_dir()
        path.write_text(tomli_w.dumps(table))
        return path

    def create_client(self, machine: dict, api_key: str) -> openai.OpenAI:
        context = ssl.create_default_context(cafile=self.directory / "api/authority.pem")
        client = openai.OpenAI(
            base_url=f"https://{HOST}:{machine['ports']['api']}/v1",
            api_key=api_key,
            max_retries=0,
            http_client=openai.DefaultHttpxClient(verify=context, trust_env=False),
        )
        return self.enter_context(client)

    def _reserve_port_range(self) -> int:
        return self.ports.reserve_free_range(3)
