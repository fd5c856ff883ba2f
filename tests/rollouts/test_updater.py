"""The updater against a mock router, which may be stolen. No agent runs, so no trial passes."""

import asyncio
import contextlib
import random
import time

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.pauses import set_paused
from hearthline.node.updates import trial, updater
from hearthline.node.updates.state import UpdateState, apply_installation, load_state, save_state
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import create_server_context
from hearthline.release.artifacts import hash_chunk, pack_artifact
from hearthline.release.messages import CHECK_IN_PATH, CHUNKS_PATH, CheckIn, CheckInReply, Directive
from hearthline.release.plan import Component, HomeTraits, Plan, Profile, Rollout
from hearthline.release.signing import sign_plan
from tests.support.waiting import wait_for_result

ROLLOUT = Rollout("p", {}, (1.0,), 1.0, 0, 5, 2)
TRIAL_TIMEOUT_S = 0.2
WEIGHTS = random.Random(1).randbytes(3_500_000)


class Home:
    def __init__(self, directory):
        self.directory = directory
        self.authority = Authority.create(directory / "authority")
        for name, role in (("router", Role.ROUTER), ("home", Role.NODE)):
            self.authority.issue_credentials(directory / name, Identity(role, name, "denver"))
        self.chunks, self.fetched_digests = {}, []
        (directory / "weights").write_bytes(WEIGHTS)
        artifact = pack_artifact(directory / "weights", self._store_chunk)
        profile = Profile(models={"m": Component(artifact, "weights", "v2")})
        self.plan = Plan(10, int(time.time()) + 3600, {"p": profile}, (ROLLOUT,))
        self.new = self.plan.resolve_choice(HomeTraits("home", "denver", "")).new
        self.signed = self.sign_plan()
        self.directive = Directive(self.new.id, may_switch=True)
        self.report, self.check_in_count = None, 0
        self.budget_watts, self.max_fetch_count = 100, 1000
        self.panel_transports = []

    def _store_chunk(self, data):
        self.chunks[hash_chunk(data)] = data

    def sign_plan(self, authority=None, **changes):
        keys = (authority or self.authority).list_root_keys()
        return sign_plan(replace(self.plan, **changes), keys)

    def sign_withdrawal(self):
        return self.sign_plan(version=11, rollouts=(replace(ROLLOUT, is_withdrawn=True),))

    async def answer_check_in(self, request):
        self.report = msgspec.json.decode(await request.read(), type=CheckIn).report
        self.check_in_count += 1
        return web.Response(body=msgspec.json.encode(CheckInReply(self.directive, 0, self.signed)))

    async def send_chunk(self, request):
        if len(self.fetched_digests) >= self.max_fetch_count:
            raise web.HTTPServiceUnavailable
        self.fetched_digests.append(request.match_info["digest"])
        return web.Response(body=self.chunks[request.match_info["digest"]])

    async def send_budget(self, request):
        self.panel_transports.append(request.transport)
        return web.json_response({"budget_watts": self.budget_watts})

    @property
    def state(self):
        return load_state(self.config.releases_directory)

    @contextlib.asynccontextmanager
    async def run_updater(self, **changes):
        task = asyncio.create_task(updater.serve_updater(lambda: replace(self.config, **changes)))
        try:
            yield
            assert not task.done()
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def wait_for_check_ins(self, count=30):
        """They are 10 ms apart or more, and the updater acts every 10 ms."""
        count += self.check_in_count
        await wait_for_result(lambda: self.check_in_count >= count)


@pytest.fixture
async def home(tmp_path, monkeypatch):
    monkeypatch.setattr(updater, "_TICK_INTERVAL_S", 0.01)
    monkeypatch.setattr(updater, "_MIN_CHECK_IN_INTERVAL_S", 0.01)
    monkeypatch.setattr(updater, "_RETRY_DELAYS_S", (0.01, 0.01))
    monkeypatch.setattr(updater.os, "umask", lambda mask: 0)
    monkeypatch.setattr(trial, "_ABSENCE_TIMEOUT_S", 3600)
    home, application = Home(tmp_path), web.Application()
    application.router.add_post(CHECK_IN_PATH, home.answer_check_in)
    application.router.add_get(CHUNKS_PATH + "/{digest}", home.send_chunk)
    application.router.add_get("/budget", home.send_budget)
    await (runner := web.AppRunner(application, access_log=None)).setup()
    for context in (create_server_context(tmp_path / "router"), None):
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
    router_address, panel_address = (f"{host}:{port}" for host, port in runner.addresses)
    engine = EngineConfig(kind="fake", model="m", model_path=tmp_path, idle_watts=5, active_watts=9)
    (tmp_path / "state").mkdir()
    home.config = NodeConfig(
        node_id="home",
        metro="denver",
        credentials_directory=tmp_path / "home",
        state_directory=tmp_path / "state",
        routers=(router_address,),
        panel_url=f"http://{panel_address}/budget",
        engines=(engine,),
        enrolment_addresses=(router_address,),
        releases_directory=tmp_path / "releases",
        download_mbit_s=10_000,
    )
    yield home
    await runner.cleanup()


@pytest.mark.parametrize("defect", ["signer", "content", "expiry", "selector", "replay"])
async def test_home_switches_only_by_the_newest_valid_plan(home, tmp_path, defect):
    valid = home.signed
    home.signed = {
        "signer": home.sign_plan(Authority.create(tmp_path / "other")),
        "content": replace(valid, content=valid.content.replace(b'"v2"', b'"v3"')),
        "expiry": home.sign_plan(expires_at=int(time.time()) - 1),
        "selector": home.sign_plan(rollouts=(replace(ROLLOUT, selector={"home": ("x*",)}),)),
        "replay": home.sign_withdrawal(),
    }[defect]
    if defect == "replay":
        async with home.run_updater():
            await wait_for_result(lambda: home.report and home.report.plan_version == 11)
        home.signed = valid
    async with home.run_updater():
        await home.wait_for_check_ins()
        assert home.state == UpdateState()
        home.signed = home.sign_plan(version=12)
        await wait_for_result(lambda: home.state.running == home.new)
    (engine,) = apply_installation(home.config).engines
    assert (engine.model_path.read_bytes(), engine.model_version) == (WEIGHTS, "v2")


async def test_only_a_signature_undoes_a_complete_rollout_and_nothing_restores_it(
    home, monkeypatch
):
    monkeypatch.setattr(trial, "LINK_TIMEOUT_S", TRIAL_TIMEOUT_S)
    save_state(home.config.releases_directory, UpdateState(home.new))
    home.directive = Directive(home.new.id, is_final=True)
    async with home.run_updater():
        await wait_for_result(lambda: home.state.final_id)
        home.directive = Directive("", may_switch=True)
        await home.wait_for_check_ins()
        assert home.state.running == home.new

        home.signed = home.sign_withdrawal()
        await wait_for_result(lambda: home.state.failure)  # The trial of the first installation.
        home.directive = Directive(home.new.id, may_switch=True)
        await home.wait_for_check_ins()
        assert home.state.running.id == ""


@pytest.mark.parametrize("excuse", ["pause", "power cut", "no driver"])
async def test_trial_times_out_only_while_the_home_could_serve(home, monkeypatch, excuse):
    directive = home.directive

    def set_excuse(is_excused):
        set_paused(home.config, is_excused and excuse == "pause")
        home.budget_watts = 13 if is_excused and excuse == "power cut" else 14
        home.directive = None if is_excused and excuse == "no driver" else directive

    async with home.run_updater():
        await wait_for_result(lambda: home.state.trial)
        set_excuse(True)
        await home.wait_for_check_ins(40)
        monkeypatch.setattr(trial, "LINK_TIMEOUT_S", 1.0)
        await home.wait_for_check_ins(120)
        assert home.state.trial
        set_excuse(False)
        await wait_for_result(lambda: home.state.failure)
        await home.wait_for_check_ins(10)
    assert home.state.running.id == ""
    assert "no link" in home.report.failure.reason


async def test_download_resumes_repairs_the_disk_and_keeps_its_rate(home):
    home.max_fetch_count, home.directive = 4, Directive(home.new.id)
    async with home.run_updater():
        await wait_for_result(lambda: home.report and home.report.downloaded_percent >= 50)
    (path,) = home.config.releases_directory.glob("artifacts/*/weights")
    path.write_bytes(b"x" + path.read_bytes()[1:])
    index_digest, first_digest, *_ = home.fetched_digests
    home.fetched_digests, home.max_fetch_count, started_at = [], 1000, time.monotonic()
    async with home.run_updater(download_mbit_s=20):
        await wait_for_result(lambda: home.report.staged_id)
    assert home.fetched_digests == [index_digest, first_digest, hash_chunk(WEIGHTS[3_000_000:])]
    assert time.monotonic() - started_at >= 1_500_000 * 8 / 20e6
    assert home.state == UpdateState()


async def test_profile_beyond_the_disk_limit_is_an_obstacle_and_no_failure(home):
    async with home.run_updater(releases_limit_gib=0.003):
        await wait_for_result(lambda: home.report and home.report.obstacle)
    assert "`releases_limit_gib` is 0.003" in home.report.obstacle
    assert (home.report.failure, home.fetched_digests) == (None, [])


async def test_updater_keeps_no_connection_to_the_panel(home):
    """The panel may serve one connection at a time, which the watchdog needs."""
    async with home.run_updater():
        await wait_for_result(lambda: len(home.panel_transports) > 1)
        assert home.panel_transports[0].is_closing()
