"""Measures the data directories from outside, with the format of docs/storage.md, and writes the changes as JSON lines."""

import contextlib
import functools
import json
import os
import time

SAMPLE_INTERVAL_SECONDS = 0.5
HEADER_SIZE = 56


@functools.lru_cache(maxsize=1 << 15)
def read_pack_ids(path, _inode, _modification_time):
    with open(path, "rb") as pack:
        data, offset, ids = pack.read(), 0, []
    while data[offset : offset + 3] == b"NVS":
        ids.append(data[offset + 4 : offset + 36].hex())
        offset += HEADER_SIZE + int.from_bytes(data[offset + 44 : offset + 48], "big")
    return ids


def measure_directory(data_directory):
    """Returns the larger of the allocated and apparent sizes, and the IDs of the records."""
    # All names are listed before any size is read, so a file and its successor count only if they coexisted.
    paths = [path for parent, _, names in os.walk(data_directory) for path in [parent, *(f"{parent}/{name}" for name in names)]]
    allocated_size, apparent_size, ids = 0, 0, set()
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            status = os.lstat(path)
            allocated_size += status.st_blocks * 512
            apparent_size += status.st_size
            name = path.partition("/records/")[2]
            if name.startswith("pack-"):
                ids.update(read_pack_ids(path, status.st_ino, status.st_mtime_ns))
            elif len(name) == 64:
                ids.add(name)
    return max(allocated_size, apparent_size), ids


def sample_disks(nodes, cursor_file, output_path):
    """Runs until it is terminated. A record counts as removed once two consecutive listings lack it, because records move between packs."""
    known_ids = {name: set() for name in nodes}
    with open(output_path, "w", buffering=1) as output:
        while True:
            start_time = time.time()
            sample = {"time": start_time, "saved_count": 0, "fill": {}, "added": {}, "removed": {}}
            with contextlib.suppress(FileNotFoundError), open(cursor_file) as cursor:
                sample["saved_count"] = json.load(cursor)["next_block"]
            for name, node in nodes.items():
                size, ids = measure_directory(node["data_dir"])
                if known_ids[name] - ids:
                    ids |= measure_directory(node["data_dir"])[1]
                sample["fill"][name] = round(size / node["cap_bytes"], 4)
                sample["added"][name], sample["removed"][name] = list(ids - known_ids[name]), list(known_ids[name] - ids)
                known_ids[name] = ids
            print(json.dumps(sample), file=output)
            time.sleep(max(0, start_time + SAMPLE_INTERVAL_SECONDS - time.time()))
