"""`cluster.json`: what a client or a script needs to know about a running cluster."""

from pathlib import Path

import msgspec

from hearthline.config import ConfigError

DESCRIPTION_FILE = "cluster.json"


class RouterDescription(msgspec.Struct):
    id: str
    metro: str
    url: str
    admin_url: str
    link_address: str
    enrolment_address: str
    pid: int


class ReplicaDescription(msgspec.Struct):
    id: str
    metro: str
    pid: int
    """The etcd process. Its supervisor exits with it."""
    supervisor_pid: int
    data_dir: str


class EngineDescription(msgspec.Struct):
    url: str
    pid: int | None
    """None for a managed engine that waits for the end of a pause."""
    slots: int


class NodeDescription(msgspec.Struct):
    id: str
    metro: str
    pid: int
    """The agent."""
    watchdog_pid: int | None
    panel_url: str
    full_draw_watts: float
    engines: list[EngineDescription]


class ClusterDescription(msgspec.Struct):
    model: str
    api_keys: list[str]
    routers: list[RouterDescription]
    journal: list[ReplicaDescription]
    """Empty with SQLite, which runs inside the routers."""
    nodes: list[NodeDescription]
    admin_token: str
    tenant_admin_keys: list[str] = []
    """One for each of `api_keys`."""

    def find_node(self, node_id: str) -> NodeDescription:
        for node in self.nodes:
            if node.id == node_id:
                return node
        raise ConfigError(
            f"the cluster has no node {node_id!r}; its {len(self.nodes)} nodes are "
            f"{self.nodes[0].id} to {self.nodes[-1].id}"
        )


def read_description(state_directory: Path) -> ClusterDescription:
    path = state_directory / DESCRIPTION_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=ClusterDescription)
    except FileNotFoundError as error:
        raise ConfigError(f"no cluster is running in {state_directory}: no {path}") from error
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"{path}: {error}") from error
