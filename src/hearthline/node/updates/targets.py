"""Which installation a home may switch to, from its plan, its state and a router's directive."""

from hearthline.node.config import NodeConfig
from hearthline.node.updates.state import UpdateState, have_same_effect, restrict_installation
from hearthline.release.messages import Directive, Failure
from hearthline.release.plan import (
    INCOMPLETE_SUFFIX,
    HomeTraits,
    Installation,
    Plan,
    parse_newest_number,
)


class Targets:
    """The two installations that `plan` names for the home."""

    def __init__(self, plan: Plan, config: NodeConfig) -> None:
        self._plan, self._config = plan, config
        choice = plan.resolve_choice(HomeTraits(config.node_id, config.metro, config.hardware))
        self.old, self.new = (restrict_installation(each, config) for each in choice)
        self.is_unaffected = self.old.id != self.new.id and have_same_effect(
            self.old.profile, self.new.profile, config
        )

    def select_target(self, state: UpdateState, directive: Directive | None) -> Installation | None:
        """Return the installation to which `directive` leads, if the plan allows it."""
        failure = self.get_failure(state)
        excluded_ids = self.get_running_id(state), failure and failure.installation_id
        for installation in [self.new] if self._is_final(state) else [self.old, self.new]:
            if directive and installation.id == directive.installation_id not in excluded_ids:
                return installation
        return None

    def is_up_to_date(self, state: UpdateState) -> bool:
        """Return whether only another plan can make the home switch."""
        is_running = self.get_running_id(state) == self.new.id and not state.trial
        return is_running and self._is_final(state)

    def get_running_id(self, state: UpdateState) -> str:
        """Return the ID to report. It matches no target if a GPU was added since the switch."""
        running, config = state.running, self._config
        for each in (self.old, self.new):
            is_other = each.id == running.id and each.profile != running.profile
            if is_other and not have_same_effect(each.profile, running.profile, config):
                return running.id + INCOMPLETE_SUFFIX
        return running.id

    def get_failure(self, state: UpdateState) -> Failure | None:
        """Return the recorded failure, unless it would prevent a revert.

        A failed switch that could not be undone counts only while the home could leave it.
        """
        ids = [each.id for each in (self.old, self.new) if self._is_revert(state.running, each)]
        is_settled = self._is_final(state) or state.running.id == self.old.id
        if is_settled and state.previous.id != state.running.id and not state.trial:
            ids.append(state.running.id)
        return None if state.failure and state.failure.installation_id in ids else state.failure

    def may_undo_switch(self, state: UpdateState) -> bool:
        """Return False if that would bring a stopped or withdrawn profile back."""
        previous, running = state.previous, state.running
        return previous != running and not self._is_revert(previous, running)

    def _is_final(self, state: UpdateState) -> bool:
        """Return whether no rollout is open to the home, whatever older one is withdrawn."""
        is_complete = parse_newest_number(state.final_id or "") == len(self._plan.rollouts)
        return is_complete or self.old.id == self.new.id

    def _is_revert(self, source: Installation, target: Installation) -> bool:
        """Return whether the switch leaves a withdrawn rollout, or the newest one."""
        number = len(self._plan.rollouts)
        is_leaving = number in source.rollout_numbers and number not in target.rollout_numbers
        return is_leaving or self._plan.is_withdrawn(source)
