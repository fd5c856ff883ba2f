"""The `RequestService` of a router, which the API and the simulator call."""

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.forwarding.forwarder import Forwarder
from hearthline.router.limits.tenant_limits import TenantLimits
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.submission.repeats import Repeats
from hearthline.router.submitter import Submitter


class RouterService:
    """Binds each call of `RequestService` to the component that serves it. None calls back."""

    def __init__(
        self,
        dependencies: Dependencies,
        tenants: Tenants,
        limits: TenantLimits,
        submitter: Submitter,
        forwarder: Forwarder,
        reader: RequestReader,
        repeats: Repeats,
    ) -> None:
        self.get_rate_limit_headers = limits.build_headers
        self.authenticate_continuation = tenants.authenticate_continuation
        self.prove_key = tenants.prove_key
        self.check_headers = submitter.check_headers
        self.count_refusal = submitter.count_refusal
        self.submit = submitter.submit
        self.select_turn_metro = forwarder.select_turn_metro
        self.find_repeat = repeats.find_repeat
        self.read_conversation = reader.read_conversation
        self.write_conversation = reader.write_conversation
        self.create_conversation_id = reader.create_conversation_id
        self.call_conversation = reader.call_conversation
        self.call_turn = reader.call_turn
        self.release_request = reader.release_request
        self.is_in_lost_metro = reader.is_in_lost_metro
        self.is_lost_with_metro = reader.is_lost_with_metro
        self.report_delivery = reader.report_delivery
        self.list_pending_receipts = reader.list_pending_receipts
        self.describe = reader.describe
        self.read_output = reader.read_output
        self.follow = reader.follow
        self.fetch = reader.fetch
        self.cancel = reader.cancel
        self.delete = reader.delete
        self._runtime = dependencies.runtime
        self._readiness = dependencies.readiness
        self._tenants = tenants
        self._forwarder = forwarder

    @property
    def is_ready(self) -> bool:
        readiness = self._readiness
        return readiness.is_ready or (self._forwarder.is_ready and readiness.needs_forwarding())

    @property
    def is_draining(self) -> bool:
        return self._readiness.is_withdrawn

    @property
    def is_forwarding(self) -> bool:
        return self._forwarder.is_active

    def authenticate(self, api_key: str, is_admin: bool = False) -> str:
        try:
            return self._tenants.authenticate(api_key, is_admin)
        except RequestError as error:
            raise failures.create_client_error(error.failure, self._runtime.add_jitter) from None
