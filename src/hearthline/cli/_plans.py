"""How `release` and `rollout` read, sign and replace the fleet's plan."""

import contextlib
import time
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from hearthline.cli._admin import MetroClient
from hearthline.cli._errors import convert_errors
from hearthline.cli._registry import FleetClient
from hearthline.protocol.files import write_private_file
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.certificates import encode_certificates
from hearthline.release.plan import PLAN_COPY_FILE, Plan, SignedPlan
from hearthline.release.signing import sign_plan, verify_plan
from hearthline.router.rollouts.records import FleetState, PlanUpdate

PLAN_LIFETIME_S = 90 * 86_400
"""The time for which a stolen router can offer an outdated plan to an otherwise isolated home."""

authority_option = click.option(
    "--authority-directory",
    type=Path,
    help="Holds the root's key, which signs.  [default: authority, or a local cluster's directory]",
)


def fetch_state(fleet: FleetClient) -> FleetState:
    return fleet.call_any_metro("/rollouts/state", FleetState)


class PlanEditor:
    """Starts from the newer of the routers' plan and the copy beside the root's key.

    So a stolen router cannot have an earlier plan signed again.
    """

    def __init__(self, metros: list[MetroClient], authority_directory: Path | None) -> None:
        self._directory = authority_directory or metros[0].local_directory or Path("authority")
        with convert_errors(f"--authority-directory {self._directory} is unusable"):
            authority = Authority.load(self._directory)
            self._keys = authority.list_root_keys()
            authority_pem = encode_certificates(authority.list_roots()).decode()
            plans = [Plan()]
            with contextlib.suppress(FileNotFoundError):
                content = (self._directory / PLAN_COPY_FILE).read_bytes()
                plans.append(msgspec.json.decode(content, type=SignedPlan).decode_plan())
        self.fleet = FleetClient(metros)
        self.state = fetch_state(self.fleet)
        if self.state.plan:
            try:
                plans.append(verify_plan(self.state.plan, authority_pem))
            except ValueError as error:
                if len(plans) == 1:
                    raise click.ClickException(f"{error}; check --authority-directory") from error
        self.plan = max(plans, key=lambda plan: plan.version)

    def replace_plan(self, plan: Plan) -> None:
        # With the time in it, a command that a router has dropped does not share its version.
        version = max(self.plan.version + 1, int(time.time()))
        plan = replace(plan, version=version, expires_at=int(time.time()) + PLAN_LIFETIME_S)
        signed, replaced = sign_plan(plan, self._keys), self.state.plan
        update = PlanUpdate(signed, replaced.metadata if replaced else b"")
        self.state = self.fleet.call_any_metro("/rollouts/plan", FleetState, update)
        with convert_errors("the plan is in force, but its copy is not saved"):
            write_private_file(self._directory / PLAN_COPY_FILE, msgspec.json.encode(signed))
        self.plan = plan
