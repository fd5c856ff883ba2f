import subprocess

from hearthline.node.updates.state import UpdateState, locate_component, save_state
from hearthline.release.plan import Artifact, Component, Installation, Profile
from tests.support.commands import HEARTHLINE

CONFIG = """
node_id = "home"
metro = "denver"
credentials_directory = "credentials"
state_directory = "state"
releases_directory = "releases"
routers = ["127.0.0.1:1"]
panel_url = "http://127.0.0.1:1"
[[engines]]
kind = "fake"
model = "m"
url = "http://127.0.0.1:1"
idle_watts = 0
active_watts = 1
"""


def test_first_installations_updater_replaces_one_that_has_crashed(tmp_path):
    agent = Component(Artifact(("0" * 64,), 1))
    package = locate_component(tmp_path / "releases", agent) / "hearthline"
    package.mkdir(parents=True)
    (package / "__init__.py").write_text("raise SystemExit('a broken build')")
    save_state(tmp_path / "releases", UpdateState(Installation("1", "p", Profile(agent))))
    (tmp_path / "node.toml").write_text(CONFIG)
    command = [*HEARTHLINE, "node", "updater", "--config", tmp_path / "node.toml"]
    # Without `enrolment_addresses`, a working updater exits at once too.
    for expected_error in ("a broken build", "needs `releases_directory` and", "a broken build"):
        assert expected_error in subprocess.run(command, capture_output=True, text=True).stderr
