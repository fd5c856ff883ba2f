import random

import msgspec
import pytest

from hearthline.release import artifacts
from hearthline.release.artifacts import FileTree, Index, hash_chunk, pack_artifact


def describe_tree(root):
    paths = (path for path in root.rglob("*") if path.is_file())
    return {p.relative_to(root): (p.read_bytes(), p.stat().st_mode & 0o100) for p in paths}


@pytest.mark.parametrize("seed", range(20))
def test_tree_is_rebuilt_from_its_chunks_in_any_order(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(artifacts, "CHUNK_BYTES", 100)
    rng, source, chunks = random.Random(seed), tmp_path / "source", {}
    for number in range(rng.randint(1, 12)):
        path = source / rng.choice(["", "bin", "lib/ü x"]) / f"file-{number}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(rng.randbytes(rng.choice([0, 1, 99, 100, 101, 200, 731]) + (not number)))
        path.chmod(rng.choice([0o600, 0o700]))
    (source / "inner-link").symlink_to(path)
    (tmp_path / "blob").write_bytes(b"outside")
    (source / "outer-link").symlink_to(tmp_path / "blob")

    artifact = pack_artifact(source, lambda data: chunks.update({hash_chunk(data): data}))
    content = b"".join(chunks[digest] for digest in artifact.index_chunks)
    index = msgspec.msgpack.decode(content, type=Index)
    tree = FileTree(tmp_path / "copy", index.entries)
    for position in rng.sample(range(len(index.chunks)), len(index.chunks)):
        tree.create_files()  # As after a restart.
        tree.write_chunk(position, chunks[index.chunks[position]])
    tree.sync_files()

    assert describe_tree(tmp_path / "copy") == describe_tree(source)
    assert (tmp_path / "copy/inner-link").resolve().is_relative_to(tmp_path / "copy")
    assert not (tmp_path / "copy/outer-link").is_symlink()
