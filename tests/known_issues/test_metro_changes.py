"""Changes to a running fleet's metros and replicas."""

import shutil

import pytest
from cryptography import x509

from hearthline.config import ConfigError, load_config
from hearthline.journal.supervisor.config import SupervisorConfig
from tests.operations.test_fleet_file import EXAMPLE_PATH, regenerate_files
from tests.operations.test_installer import MachineModel
from tests.support.generated_fleet import write_api_certificate
from tests.support.operations import invoke_command


class TlsMachineModel(MachineModel):
    """The running replica serves the installed certificate, which must name its host."""

    def _has_succeeded(self, *command):
        has_succeeded = super()._has_succeeded(*command)
        if not has_succeeded or command[1] == "is-active":
            return has_succeeded
        config = load_config(self._installer.config_directory / "journal.toml", SupervisorConfig)
        content = (config.credentials_directory / "credential.pem").read_bytes()
        extensions = x509.load_pem_x509_certificate(content).extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        host = self.replica_addresses[config.name].rpartition(":")[0]
        return host in names.get_values_for_type(x509.DNSName)


@pytest.mark.xfail(strict=True, raises=ConfigError, reason="K303: `journal status` never passes")
def test_replica_restarts_when_it_gets_a_new_host(tmp_path, monkeypatch):
    write_api_certificate(tmp_path)
    invoke_command("deploy", "generate", shutil.copy(EXAMPLE_PATH, tmp_path))
    machine = TlsMachineModel(tmp_path, "denver/j1", monkeypatch)
    regenerate_files(tmp_path, '"j1",', '"j1", private_host = "new.denver.internal",')
    machine.install_bundle(should_restart=True)
    assert "new.denver.internal" in machine.replica_addresses["j1"]
