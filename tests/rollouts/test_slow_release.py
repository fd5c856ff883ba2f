from tests.support.rollouts import build_agent_wheel, check_stop, start_updated_fleet


def test_slow_agent_stops_in_the_first_phase_and_reverts(tmp_path):
    wheels = build_agent_wheel(tmp_path, "99.0", "slow")
    with start_updated_fleet(tmp_path, 2, is_managed=False) as fleet:
        agents = [fleet.find_process(node_id, "agent") for node_id in fleet.node_ids]
        fleet.start_rollout("--agent", wheels)
        check_stop(fleet, agents, "is slow: first token", 1)
