"""Relative paths in `node.toml`."""

from pathlib import Path

import tomli_w

from hearthline.node.config import load_node_config
from hearthline.node.engines.adapters import create_adapter
from tests.support.operations import invoke_command

NODE_TABLE = {
    "node_id": "home",
    "metro": "denver",
    "credentials_directory": "credentials",
    "state_directory": "state",
    "routers": ["127.0.0.1:1"],
    "panel_url": "http://127.0.0.1:1",
    "engines": [
        {
            "kind": "llama-server",
            "model": "model",
            "model_path": "model.gguf",
            "program": "./llama-server",
            "idle_watts": 50,
            "active_watts": 300,
        }
    ],
}


def test_enrolment_and_agent_agree_on_paths_behind_a_symlink(tmp_path, monkeypatch):
    (tmp_path / "target").mkdir()
    (tmp_path / "target/node.toml").write_text(tomli_w.dumps(NODE_TABLE))
    (path := tmp_path / "node.toml").symlink_to("target/node.toml")
    directories = set()

    def record_directory(config, *arguments, **keywords):
        directories.add(config.credentials_directory.resolve())

    async def enrol_home(config, *arguments):
        record_directory(config)

    monkeypatch.setattr("hearthline.cli.home.enrol_home", enrol_home)
    monkeypatch.setattr("hearthline.cli.node.set_paused", record_directory)
    invoke_command("home", "enrol", "--config", path, stdin="token")
    invoke_command("node", "pause", "--config", path)
    assert len(directories) == 1


def test_relative_program_starts_at_the_directory_of_the_file(tmp_path):
    (path := tmp_path / "node.toml").write_text(tomli_w.dumps(NODE_TABLE))
    (engine,) = load_node_config(path).engines
    program = create_adapter(engine).build_command().arguments[0]
    assert Path("/", program) == tmp_path / "llama-server"
