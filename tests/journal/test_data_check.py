"""Which comparisons confirm a database. Each replica's data is one letter, or `-` if it is down."""

from unittest import mock

import pytest

from hearthline.config import load_config
from hearthline.replica import isolation, membership
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.consistency import Digest
from hearthline.replica.data_check import DataCheck, Verdict
from hearthline.replica.state import ReplicaState
from hearthline.replica.supervisor import Supervisor
from hearthline.store.interface import StoreUnavailableError
from tests.support.replica_states import REPLICAS


@pytest.fixture
def create_check(monkeypatch):
    def create(databases, probed_names=""):
        """`databases` has one character for each voter. The check is that of replica `a`."""
        hashes = {
            name: ord(each) for name, each in zip("abcde", databases, strict=False) if each != "-"
        }

        async def fetch_digest(_, name, revision, is_of_file=False):
            if name not in hashes:
                raise StoreUnavailableError(f"{name} has no leader")
            return Digest(1, 7, hashes[name])

        members = [mock.Mock(is_learner=False) for _ in databases]
        monkeypatch.setattr(membership, "list_members", mock.AsyncMock(return_value=members))
        monkeypatch.setattr(DataCheck, "_fetch_digest", fetch_digest)
        table = {"name": "a", "data_directory": "data", "replicas": REPLICAS}
        group = mock.Mock(probe_members=mock.AsyncMock(return_value=dict.fromkeys(probed_names)))
        return DataCheck(load_config(None, SupervisorConfig, table), group)

    return create


@pytest.mark.parametrize(
    ("databases", "expected"),
    [
        ("xx---", Verdict.UNKNOWN),
        ("xxy--", Verdict.DISPUTED),
        ("xxx--", Verdict.INTACT),
        ("xx", Verdict.INTACT),
        ("xx-", Verdict.INTACT),
    ],
)
async def test_own_data_needs_a_majority_of_the_voters(create_check, databases, expected):
    assert await create_check(databases).check_own_data() is expected


@pytest.mark.parametrize("probed_names", ["b", "bcd"])
@pytest.mark.parametrize("databases", ["xxyy-", "xx---"])
async def test_two_equal_databases_of_five_are_no_source(create_check, databases, probed_names):
    with pytest.raises(StoreUnavailableError):
        await create_check(databases, probed_names).check_source("a", "bcde")


@pytest.mark.parametrize("databases", ["xxyx-", "xx", "xx-"])
async def test_majority_of_the_voters_is_a_source(create_check, databases):
    await create_check(databases, "b").check_source("a", "bcde")


@pytest.mark.parametrize(("commit_index", "is_stale"), [(0, False), (189, True), (297, False)])
async def test_only_a_published_commit_index_shows_a_short_log(monkeypatch, commit_index, is_stale):
    """etcd reports that it leads before the fsync of its election, and its commit index after."""
    progress = isolation.Progress(applied_index=189, commit_index=commit_index, has_leader=1)
    replay = isolation.Replay(progress=progress)
    monkeypatch.setattr(isolation, "replay_log", mock.AsyncMock(return_value=replay))
    exchange = mock.AsyncMock(state=ReplicaState("a", durable_index=295))
    replica = mock.Mock(exchange=exchange, failed_start_count=0, revocations=None)
    await Supervisor(replica)._check_log(mock.Mock())
    assert bool(exchange.state.stale_reason) == is_stale
