"""Changes to the data directory of a stopped node. docs/internals/formats.md has its files."""

import os
import random
import shutil
from collections.abc import Callable
from pathlib import Path

SECTOR_SIZE = 512
BLOCK_SIZE = 4096
WAL_COPY_AREA_POSITION = 2 * BLOCK_SIZE


def overwrite_bytes(path: Path, position: int, content: bytes) -> None:
    """Keeps the inode, so that the node does not see a restored file."""
    with path.open("r+b") as file:
        file.seek(position)
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def zero_wal_copies(wal_path: Path) -> None:
    """Zeroes the copies of the last writes, so that boot cannot restore damage in wal_path."""
    path = wal_path.with_name("end-position")
    overwrite_bytes(path, WAL_COPY_AREA_POSITION,
                    bytes(path.stat().st_size - WAL_COPY_AREA_POSITION))


def flip_bits(path: Path, generator: random.Random) -> None:
    """Flips one bit in every 64 KiB."""
    content = bytearray(path.read_bytes())
    for start in range(0, len(content), 1 << 16):
        position = generator.randrange(start, min(start + (1 << 16), len(content)))
        content[position] ^= 1 << generator.randrange(8)
    overwrite_bytes(path, 0, content)


def misdirect_blocks(path: Path, generator: random.Random) -> None:
    """Replaces every 16th block with another block of the file."""
    content = bytearray(path.read_bytes())
    positions = range(0, len(content) - BLOCK_SIZE + 1, BLOCK_SIZE)
    for target in positions[::16]:
        source = generator.choice(positions)
        content[target:target + BLOCK_SIZE] = content[source:source + BLOCK_SIZE]
    overwrite_bytes(path, 0, content)


def zero_file(path: Path, _: random.Random) -> None:
    overwrite_bytes(path, 0, bytes(path.stat().st_size))


def truncate_file(path: Path, generator: random.Random) -> None:
    os.truncate(path, int(path.stat().st_size * generator.random()))


def delete_path(path: Path, _: random.Random | None = None) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink()


SEGMENTS = "shard-*/*/segments/*.segment"
RANGE_FILES = "shard-*/*/segments/*.range"
CHECKPOINTS = "shard-*/*/checkpoint-*"
# A glob pattern, and the change to each match. The node must repair all of these by itself.
DAMAGE_KINDS: dict[str, tuple[str, Callable[[Path, random.Random], None]]] = {
    "wal_bits": ("shard-*/wal", flip_bits),
    "wal_misdirected": ("shard-*/wal", misdirect_blocks),
    "wal_zeroed": ("shard-*/wal", zero_file),
    "wal_truncated": ("shard-*/wal", truncate_file),
    "wal_deleted": ("shard-*/wal", delete_path),
    "two_record_copies_zeroed": ("shard-*/records-[01]", zero_file),
    "record_copy_deleted": ("shard-*/records-3", delete_path),
    "all_record_copies_zeroed": ("shard-*/records-*", zero_file),
    "all_record_copies_truncated": ("shard-*/records-*", truncate_file),
    "two_node_copies_deleted": ("node-[01]", delete_path),
    "three_node_copies_zeroed": ("node-[012]", zero_file),
    "metadata_bits": ("*.frame", flip_bits),
    "metadata_deleted": ("*.frame", delete_path),
    "checkpoint_bits": (CHECKPOINTS, flip_bits),
    "checkpoint_deleted": (CHECKPOINTS, delete_path),
    "segment_bits": (SEGMENTS, flip_bits),
    "segment_misdirected": (SEGMENTS, misdirect_blocks),
    "segment_truncated": (SEGMENTS, truncate_file),
    "segment_deleted": (SEGMENTS, delete_path),
    "index_bits": ("shard-*/*/segments/*.index", flip_bits),
    "segment_directory_deleted": ("shard-*/*/segments", delete_path),
    "replica_directory_deleted": ("shard-*/[0-9]*-*", delete_path),
    "shard_directory_deleted": ("shard-1", delete_path),
    "wiped": ("*", delete_path),
}


def damage_directory(data_directory: Path, kind: str, generator: random.Random) -> int:
    """Returns the number of changed paths. Damage to segments also affects range files."""
    pattern, change_path = DAMAGE_KINDS[kind]
    paths = sorted(data_directory.glob(pattern))
    if pattern == SEGMENTS:
        paths += sorted(data_directory.glob(RANGE_FILES))
    for path in paths:
        change_path(path, generator)
    return len(paths)


def restore_directory(backup_directory: Path, data_directory: Path) -> None:
    for path in data_directory.iterdir():
        delete_path(path)
    shutil.copytree(backup_directory, data_directory, dirs_exist_ok=True)


def tear_durable_records(data_directory: Path, generator: random.Random) -> None:
    """Tears each slot in the copy that was being written, or in any copy if all four are equal."""
    for shard_directory in data_directory.glob("shard-*"):
        paths = sorted(shard_directory.glob("records-*"))
        tables = [bytearray(path.read_bytes()) for path in paths]
        for end in range(SECTOR_SIZE, len(tables[0]) + 1, SECTOR_SIZE):
            slot = slice(end - SECTOR_SIZE, end)
            torn_table = next((table for table in tables if table[slot] != tables[0][slot]),
                              generator.choice(tables))
            start = slot.start + generator.randrange(40)
            torn_table[start:end] = generator.randbytes(end - start)
        for path, table in zip(paths, tables):
            overwrite_bytes(path, 0, table)
