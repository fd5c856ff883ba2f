"""One home of a running cluster, as its owner and its customers see it."""

import psutil

from hearthline.config import load_config
from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import Phase
from hearthline.node.state_files import map_engine_record
from hearthline.node.status import read_status
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until


class ManagedHome:
    def __init__(self, cluster, node_id):
        self.cluster, self.node = cluster, cluster.description.find_node(node_id)
        self.config_path = cluster.state_directory / node_id / "node.toml"
        self.config = load_config(self.config_path, NodeConfig)
        self.record = map_engine_record(self.config.state_directory, self.config.engines[0])
        self.client = self.create_client().with_options(max_retries=8)

    def create_client(self, tenant_index=0):
        client = self.cluster.create_client(tenant_index=tenant_index)
        return client.with_options(default_headers={"Hearthline-Deadline-Ms": "60000"})

    def create_chat(self, prompt, client=None, **fields):
        fields = {"messages": [{"role": "user", "content": prompt}]} | fields
        completions = (client or self.client).chat.completions
        return completions.create(model=self.config.engines[0].model, **fields)

    def set_power(self, is_on):
        self.cluster.set_power(self.node.id, self.node.full_draw_watts if is_on else 0)

    def list_engine_processes(self):
        engine = psutil.Process(self.record.process_id)
        children = engine.children(recursive=True)
        return [engine, *(child for child in children if child.status() != psutil.STATUS_ZOMBIE)]

    def count_engine_starts(self):
        return self.config_path.with_name("watchdog.log").read_text().count("started an engine")

    def read_gpu_status(self):
        return read_status(self.config).gpus[0]

    def wait_until_available(self, timeout_s=WAIT_TIMEOUT_S):
        def is_available():
            is_running = self.record.phase == Phase.RUNNING and not self.record.unhealthy_since
            return is_running and self.read_gpu_status().allowed_slots

        wait_until(is_available, timeout_s)
