import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

from tests.support.commands import run_up

REPOSITORY = Path(__file__).parents[2]


def run_pip(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", "pip", "--quiet", *map(str, arguments)], check=True)


def test_wheel_installed_outside_the_checkout_runs_the_demo(tmp_path):
    offline_flags = ("--no-deps", "--no-index")
    run_pip("wheel", *offline_flags, "--no-build-isolation", "--wheel-dir", tmp_path, REPOSITORY)
    environment = tmp_path / "environment"
    venv.create(environment, symlinks=True)
    python = environment / "bin/python"
    run_pip("--python", python, "install", *offline_flags, *tmp_path.glob("*.whl"))
    # This adds the dependencies, but not the checkout: the `.pth` files there are not processed.
    (site_packages,) = environment.glob("lib/*/site-packages")
    (site_packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    assert (site_packages / "hearthline/testbed/links/delay_line.c").exists()
    assert "RouterDown" in (site_packages / "hearthline/deployment/files/alerts.yml").read_text()

    program = ["env", "-u", "PYTHONPATH", str(environment / "bin/hearthline")]
    with run_up(tmp_path / "state", "--demo", program=program) as up:
        output = up.wait_for_output("Ctrl-C")
    assert "attempt 2 starts again" in output
    assert "The stored completion equals the 500 streamed tokens." in output
