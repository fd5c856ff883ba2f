"""What a home's updater and a router's enrolment port exchange, in JSON over mutual TLS.

A receiver ignores the fields that it does not know.
"""

from typing import Annotated

import msgspec

from hearthline.release.plan import SignedPlan

CHECK_IN_PATH = "/updates/check-in"
CHUNKS_PATH = "/updates/chunks"
LONG_POLL_S = 25.0
"""A router answers a check-in once it has news for the home, and at the latest after this."""
TRIAL_POLL_S = 2.0
"""Replaces `LONG_POLL_S` during a trial, whose timeouts run only while a driver answers."""
MAX_REASON_LENGTH = 300
MAX_RESTART_COUNT = 2
"""More restarts of an installation's agent or watchdog in 10 minutes are its failure."""

_Id = Annotated[str, msgspec.Meta(max_length=63)]
_Reason = Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]


class Failure(msgspec.Struct, frozen=True):
    installation_id: _Id
    reason: _Reason


class HomeReport(msgspec.Struct, frozen=True, omit_defaults=True):
    plan_version: int = 0
    hardware: _Id = ""
    installation_id: _Id = ""
    """What the home runs."""
    is_on_trial: bool = False
    staged_id: _Id | None = None
    """The installation whose files are all on the disk."""
    downloaded_percent: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
    obstacle: _Reason = ""
    """Why the home cannot switch or finish its trial now. That is no fault of a profile."""
    failure: Failure | None = None
    """The home does not try that installation again."""
    restart_count: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 0
    is_unaffected: bool = False
    """Whether the newest rollout changes nothing that the home runs."""


class Directive(msgspec.Struct, frozen=True):
    """An instruction from the metro's driver.

    It is not signed, so a home follows it only within the plan.
    """

    installation_id: _Id
    """What the home should download, if it runs another."""
    may_switch: bool = False
    is_final: bool = False
    """The newest rollout is complete. From now on only a signed plan takes the home back."""
    is_linked: bool = False
    """Whether the driver can send the home's agent a request."""


class CheckIn(msgspec.Struct, frozen=True):
    report: HomeReport
    directive: Directive | None = None
    """The last directive that the called router has sent."""
    offered_version: int = 0
    """The version of the last plan that this router has sent, which the home may have refused."""


class CheckInReply(msgspec.Struct, frozen=True):
    directive: Directive | None
    """None from a router that is not the driver."""
    plan_version: int = 0
    plan: SignedPlan | None = None
    """If the home lacks it."""
