"""Operators' commands on authorities, fleet files and models."""

import json
import shutil
from pathlib import Path

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster, invoke_command


def create_authority_with_backup(tmp_path):
    invoke_command("credentials", "create-authority", tmp_path / "authority")
    authority = Authority.load(tmp_path / "authority")
    for name in ("j1", "j2", "r1"):
        authority.issue_credentials(tmp_path / name, Identity(Role.ROUTER, name, "denver"))
    authority.issue_credentials(tmp_path / "home", Identity(Role.NODE, "home", "denver"))
    return authority.directory, shutil.copytree(authority.directory, tmp_path / "backup")


def revoke_router(name, directory, *flags, **options):
    arguments = "revoke", name, "--metro", "denver", "--authority-directory", directory
    return invoke_command("credentials", *arguments, *flags, **options)


EXAMPLE_PATH = Path(__file__).parents[2] / "deploy/fleet.toml"


def regenerate_files(directory, old="", new="", *options, exit_code=0):
    """Return the command's output, and the generated files that it changed."""

    def read_files():
        paths = filter(Path.is_file, directory.glob("generated/*/**/*"))
        return {
            (str(path.relative_to(directory / "generated")), path.read_bytes()) for path in paths
        }

    path, before = directory / "fleet.toml", read_files()
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))
    result = invoke_command("deploy", "generate", path, *options, exit_code=exit_code)
    return result.output, {name for name, _ in before ^ read_files()}


def issue_router_credentials(directory):
    identity = Identity(Role.ROUTER, "router", "denver")
    Authority.create(directory).issue_credentials(directory / "router", identity)
    return directory / "router"


def add_large_canaries(directory, prompt_length):
    path = directory / "canaries.json"
    canaries = [{"prompt": str(i).ljust(prompt_length, "a"), "pattern": "."} for i in range(200)]
    path.write_text(json.dumps(canaries))
    with start_cluster(directory, node_count=1) as cluster:
        administer_cluster(cluster, "model", "add", "large", "--canaries", path)
        lists = json.loads(administer_cluster(cluster, "model", "list", "--json").output)
    assert len(lists["local"]["models"]["large"]["canaries"]) == 200
