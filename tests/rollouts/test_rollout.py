"""A good profile on real processes, in an idle fleet."""

import hashlib
import random

from hearthline.node.pauses import set_paused
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.rollouts import build_agent_wheel, start_updated_fleet
from tests.support.waiting import wait_until


def test_profile_outlasts_its_driver_waits_for_a_pause_and_is_rolled_back(tmp_path):
    wheels, weights = build_agent_wheel(tmp_path, "99.0"), random.Random(1).randbytes(2_500_000)
    (model_path := tmp_path / "second.gguf").write_bytes(weights)
    (settings_path := tmp_path / "settings.toml").write_text("slots = 3")
    with start_updated_fleet(tmp_path, 2, is_managed=True) as fleet:
        first_id, paused_id = fleet.node_ids
        set_paused(fleet.configs[paused_id], is_paused=True)
        paused_agent = fleet.find_process(paused_id, "agent")
        flags = "--model", f"{MODEL}@v2", model_path, "--settings", settings_path
        profile = fleet.start_rollout("--agent", wheels, *flags)

        wait_until(lambda: fleet.read_state(first_id).trial)
        fleet.cluster.kill_member("router", fleet.fetch_status()["metros"]["local"]["driver_id"])
        status = fleet.wait_for_end()
        assert status["state"] == "complete", status
        assert status["metros"]["local"]["stage_counts"] == {"updated": 1, "unavailable": 1}
        assert paused_agent.is_running()
        assert not list((fleet.configs[paused_id].releases_directory / "artifacts").iterdir())

        set_paused(fleet.configs[paused_id], is_paused=False)
        wait_until(lambda: fleet.read_state(paused_id).final_id)
        for node_id in fleet.node_ids:
            fleet.wait_until_serving(node_id, profile)
            log = (fleet.cluster.state_directory / node_id / "watchdog.log").read_text()
            assert hashlib.sha256(weights).hexdigest() in log
            assert "--slots=3" in log
            for role in ("agent", "watchdog"):
                assert "artifacts" in fleet.find_process(node_id, role).environ()["PYTHONPATH"]
        wait_until(lambda: fleet.run_command("home", "list").count(" 99.0") == 2)

        fleet.run_command("release", "renew")  # The driver has not seen this plan yet.
        assert fleet.fetch_status()["state"] == "complete"
        fleet.run_command("rollout", "rollback")
        assert fleet.wait_for_end()["state"] == "rolled back"
        for node_id in fleet.node_ids:
            fleet.wait_until_serving(node_id, "")
        assert " 99.0" not in fleet.run_command("home", "list")
