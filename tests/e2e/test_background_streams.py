"""A background request with `stream: true` is relayed at a stream's pace."""

from tests.support.cluster import start_cluster
from tests.support.sdk import build_response_request


def test_background_stream_is_not_held_for_a_second(tmp_path):
    with (
        start_cluster(tmp_path, node_count=1, router_count=1) as cluster,
        cluster.create_client() as client,
    ):
        request = build_response_request(300, background=True, stream=True)
        events = client.responses.create(**request)
        deltas = [event.delta for event in events if event.type == "response.output_text.delta"]
    # The engine needs about 3 s, so chunks of 1 s would be at most five.
    assert len("".join(deltas).split()) == 300
    assert len(deltas) >= 8
