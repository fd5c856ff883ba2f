"""The `Cached` messages that keep the routers' prefix indexes current."""

from collections.abc import Iterable

from hearthline.node.scheduling.gpu import Gpu
from hearthline.node.scheduling.jobs import Job
from hearthline.protocol.link import Link
from hearthline.protocol.messages import (
    MAX_CACHED_FINGERPRINTS,
    MIN_PREFIX_TOKENS,
    Cached,
)


class PrefixAnnouncer:
    """Announcements are deferred, so they share a write with the link's next reply."""

    def __init__(self, gpus: Iterable[Gpu], metro: str) -> None:
        self._gpus = gpus
        self._metro = metro
        self._links: dict[Link, float | None] = {}
        """The time of each link's oldest unsent announcement."""

    def prepare_reply(self, link: Link) -> None:
        """Call before a reply on `link`. The first to a router of the metro lists the caches."""
        if link not in self._links and link.peer.metro == self._metro:
            for gpu in self._gpus:
                if fingerprints := gpu.cache.list_fingerprints(MAX_CACHED_FINGERPRINTS):
                    link.defer(Cached(gpu.index, fingerprints))
        self._links[link] = None

    def remove_link(self, link: Link) -> None:
        self._links.pop(link, None)

    def announce_job(self, gpu: Gpu, job: Job, metro: str, now: float) -> None:
        """Tell every router of `metro`, since any may get the conversation's next turn."""
        fingerprints = [p.fingerprint for p in job.prefixes if p.token_count >= MIN_PREFIX_TOKENS]
        if not fingerprints or job.is_flex:
            return
        message = Cached(gpu.index, fingerprints)
        for link, deferred_at in self._links.items():
            if link.peer.metro == metro:
                link.defer(message)
                self._links[link] = now if deferred_at is None else deferred_at

    def list_unflushed_links(self, announced_at: float) -> list[Link]:
        """Return the links that have had no reply since an announcement at `announced_at`."""
        return [link for link, at in self._links.items() if at is not None and at <= announced_at]
