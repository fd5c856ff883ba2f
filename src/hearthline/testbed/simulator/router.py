"""A production `Router` in a simulated process."""

import asyncio

from hearthline.protocol.link import Identity, Role
from hearthline.router.config import RouterConfig
from hearthline.router.core import Router
from hearthline.router.placement.placer import Placer
from hearthline.testbed.simulator.cpu import Cpu
from hearthline.testbed.simulator.credentials import create_credentials
from hearthline.testbed.simulator.journal import SimulatedJournal, SimulatedStore
from hearthline.testbed.simulator.network import Fabric, Host, SimulatedNetwork
from hearthline.testbed.simulator.objects import SimulatedObjectService, SimulatedObjectStore
from hearthline.testbed.simulator.scheduler import Process, Program

_HTTP_SHUTDOWN_S = 0.1


class SimulatedRouter(Program):
    """One router across restarts. The attributes below belong to its latest process."""

    network: SimulatedNetwork
    router: Router

    def __init__(
        self,
        config: RouterConfig,
        fabric: Fabric,
        host: Host,
        journal: SimulatedJournal,
        object_service: SimulatedObjectService,
        create_placer: type[Placer],
        clock_skew_s: float,
        cpu: Cpu | None = None,
    ) -> None:
        self.host = host
        self._cpu = cpu
        self._config = config
        self._fabric = fabric
        self._journal = journal
        self._object_service = object_service
        self._create_placer = create_placer
        self._identity = Identity(Role.ROUTER, config.router_id, config.metro)
        self.credentials = create_credentials(self._identity)
        self.clock_offset_s = clock_skew_s
        """The offset of the machine's wall clock. It may change at any time."""
        self.start()

    def start(self) -> None:
        config = self._config
        self.process = process = Process(self._fabric.scheduler, config.router_id, cpu=self._cpu)
        get_true_time = process.runtime.get_wall_time
        process.runtime.get_wall_time = lambda: get_true_time() + self.clock_offset_s
        self.network = SimulatedNetwork(self._fabric, self.host, process, self._identity)
        store = SimulatedStore(self._journal, self.host, process)
        self.router = Router(
            config,
            process.runtime,
            store,
            SimulatedObjectStore(self._object_service, self.host, process),
            self.network,
            self.credentials,
            self._create_placer,
        )
        self.network.listen(config.link_address, self.router.accept_link)
        process.call_soon(self.router.start)

    def drain(self) -> asyncio.Task[None]:
        """Act as on SIGTERM. The process is dead once the returned task is done."""
        return self.process.start_task(_drain_router(self.router, self.network))


async def _drain_router(router: Router, network: SimulatedNetwork) -> None:
    await router.drain()
    network.is_listening = False
    await router.stop()
    await asyncio.sleep(_HTTP_SHUTDOWN_S)
    network.process.kill()
