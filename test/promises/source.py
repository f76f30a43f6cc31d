"""The ledger as its source had it at any time, from the output of `recorder ledger`."""

import bisect
import collections
import hashlib
import json

INITIAL_BLOCK_COUNT = 1200
BLOCK_INTERVAL_SECONDS = 3
FINALITY_DEPTH = 20
TILE_SIZE = 256
TILE_KIND = 4


def read_json_lines(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


class Ledger:
    """Each block gains `start_time` and `end_time`, between which it is canonical."""

    def __init__(self, path):
        variants = read_json_lines(path)
        self.final_chain = [block for block in variants if not block["is_orphan"]]
        self.orphans = {block["number"]: block for block in variants if block["is_orphan"]}
        self.blocks_by_hash = {block["hash"]: block for block in variants}
        self.blocks_by_id = {block["id"]: block for block in variants}
        self.publish_times = [block["publish_time"] for block in self.final_chain]
        self.blocks_by_transaction = collections.defaultdict(list)
        for block in variants:
            successor = block["number"]
            while successor in self.orphans:
                successor += 1
            replacement_time = self.publish_times[min(successor, len(self.publish_times) - 1)]
            block["start_time"] = block["publish_time"] if block["is_orphan"] else replacement_time
            block["end_time"] = replacement_time if block["is_orphan"] else float("inf")
            block["hashes_by_address"] = collections.defaultdict(list)
            for transaction in block["transactions"]:
                self.blocks_by_transaction[transaction["hash"]].append(block)
                for address in set(transaction["addresses"]):
                    block["hashes_by_address"][address].append(transaction["hash"])

    def get_head_number(self, time):
        return bisect.bisect_right(self.publish_times, time) - 1

    def get_final_count(self, time):
        return max(INITIAL_BLOCK_COUNT, self.get_head_number(time) + 1 - FINALITY_DEPTH)

    def get_canonical_block(self, number, time):
        orphan = self.orphans.get(number)
        return orphan if orphan and time < orphan["end_time"] else self.final_chain[number]

    def list_saved_ids(self, saved_count):
        """Returns the content IDs of the first saved_count blocks, and of their full tiles."""
        tile_keys = [bytes([TILE_KIND]) + index.to_bytes(8, "big") for index in range(saved_count // TILE_SIZE)]
        return [block["id"] for block in self.final_chain[:saved_count]] + [hashlib.sha256(key).hexdigest() for key in tile_keys]

    def compute_tile_digest(self, index):
        blocks = self.final_chain[index * TILE_SIZE : (index + 1) * TILE_SIZE]
        return hashlib.sha256(b"".join(bytes.fromhex(block["hash"][2:]) for block in blocks)).hexdigest()[:24]
