#!/usr/bin/env python3
"""Records clients' results, disks and operators' commands while the processes of a devnet fail, and then runs check.py.

It takes 12 minutes, with 4 cores for the mesh and 4 for the clients,
and needs nft and a network namespace of its own. See journal/promise-check.md.
"""

import argparse
import collections
import concurrent.futures
import json
import multiprocessing
import pathlib
import random
import signal
import subprocess
import sys
import time

import sampler
import source
import workload
from mesh import Mesh

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
LOAD_SECONDS = 640
MAX_DRAIN_SECONDS = 60
NODE_COUNT = 96
# An SDK client needs 2 s of its process's one thread to search the index for an unknown hash.
PROCESS_COUNTS = {"native": 4, "udp-blocked": 1, "sdk": 3, "query": 6, "rpc": 1}
SIGNERS = [f"signer-{index}" for index in range(4)]
BEHAVIORS = """forge-payload forge-range forge-block forge-kind forge-header forge-proof forge-bomb forge-size forge-offer withhold-payload
    claim-absence trickle mute ping-only refer-distant refer-invented stale-checkpoint forged-checkpoint""".split()


class Schedule:
    """The faults. A phase's `is_promised` says whether P3 applies to the requests that start in it."""

    def __init__(self, mesh, ledger, start_time, seed):
        self.mesh, self.ledger, self.start_time = mesh, ledger, start_time
        self.generator = random.Random(seed)
        self.commands = concurrent.futures.ThreadPoolExecutor()

    def wait_until(self, second):
        time.sleep(max(0, self.start_time + second - time.time()))

    def begin_phase(self, second, name, is_promised=True):
        self.wait_until(second)
        self.mesh.record_event("phase", name=name, is_promised=is_promised)
        print(f"{time.time() - self.start_time:.0f} s: {name}", flush=True)

    def draw_nodes(self, share):
        return self.generator.sample(sorted(self.mesh.nodes), int(share * NODE_COUNT))

    def start_inspection(self):
        """Starts a round of the monitor, and a deletion audit without stored verdicts."""
        audit_arguments = ["--range", "0-1023", "--for-deletion", "--rehearsal", "--repair-timeout", "1s", "--data-dir", f"audit-{time.time()}"]
        return [
            self.commands.submit(self.mesh.run_command, "monitor", "monitor", "--once", "--json"),
            self.commands.submit(self.mesh.run_command, "audit", "audit", "--json", *audit_arguments, *self.mesh.source_arguments),
        ]

    def apply_faults(self):
        killed = self.draw_nodes(0.3)
        self.begin_phase(0, "no fault")
        self.mesh.back_up_disks(killed[::3] + ["signer-1", "signer-2", "bridge-0"])
        self.start_inspection()
        self.kill_and_replace_disks(killed)
        self.pause_nodes()
        self.partition_nodes()
        self.stop_signers()
        self.kill_all_processes()
        self.corrupt_nodes()
        self.rotate_signers()
        self.pause_majority()
        self.erase_region()
        self.wait_until(LOAD_SECONDS)
        self.commands.shutdown()

    def kill_and_replace_disks(self, killed):
        self.begin_phase(15, "30% and a signer killed")
        self.mesh.kill_processes(killed + ["signer-0"])
        self.wait_until(35)
        self.start_inspection()
        self.begin_phase(65, "back with old, empty and intact disks")
        self.mesh.restore_disks(killed[::3])
        self.mesh.erase_disks(killed[1::3] + ["signer-0"])
        self.mesh.start_processes(killed + ["signer-0"])

    def pause_nodes(self):
        paused = self.draw_nodes(0.3) + ["signer-3"]
        self.begin_phase(90, "30% and a signer paused; bridge back with an old disk")
        self.mesh.send_signal(paused, signal.SIGSTOP)
        self.mesh.kill_processes(["bridge-0"])
        self.wait_until(97)
        self.mesh.restore_disks(["bridge-0"])
        self.mesh.processes["bridge-0"]["argv"].remove("--forward=false")
        self.mesh.start_processes(["bridge-0"])
        self.begin_phase(130, "resumed")
        self.mesh.send_signal(paused, signal.SIGCONT)

    def partition_nodes(self):
        minority = self.draw_nodes(0.3)
        self.begin_phase(145, "30% cut off from nodes and bridge, not from clients")
        self.mesh.cut_links(minority, [name for name in self.mesh.nodes if name not in minority])
        self.mesh.set_bridge_filter(minority)
        self.wait_until(175)
        self.mesh.kill_processes(minority[::2])
        self.mesh.start_processes(minority[::2])
        self.begin_phase(225, "healed")
        self.mesh.heal_links()
        self.mesh.set_bridge_filter([])

    def stop_signers(self):
        self.begin_phase(240, "one signer cut off and one killed")
        self.mesh.isolate_signer("signer-1")
        self.mesh.kill_processes(["signer-2"])
        self.mesh.record_event("signing_stops")
        self.begin_phase(305, "both back with old disks")
        self.mesh.record_event("signing_resumes")
        self.mesh.kill_processes(["signer-1"])
        self.mesh.heal_links()
        self.mesh.restore_disks(["signer-1", "signer-2"])
        self.mesh.start_processes(["signer-1", "signer-2"])

    def kill_all_processes(self):
        # A request can still be in progress 10 s after its start.
        self.begin_phase(320, "every process killed at second 330; bridge erased", is_promised=False)
        self.wait_until(330)
        self.mesh.kill_processes(self.mesh.processes)
        self.mesh.erase_disks(["bridge-0"])
        self.wait_until(335)
        self.mesh.start_processes(self.mesh.processes)
        self.begin_phase(time.time() - self.start_time + 15, "from 15 s after the restart")

    def corrupt_nodes(self):
        hostile = self.draw_nodes(0.3)
        self.begin_phase(370, "30% forge, withhold or replay")
        self.mesh.kill_processes(hostile)
        for index, name in enumerate(hostile):
            self.mesh.start_processes([name], "--behavior", BEHAVIORS[index % len(BEHAVIORS)])
        self.wait_until(385)
        self.start_inspection()
        self.begin_phase(430, "honest again")
        self.mesh.kill_processes(hostile)
        self.mesh.start_processes(hostile)

    def rotate_signers(self):
        paused = self.draw_nodes(0.3)
        self.begin_phase(445, "30% paused during a renewal and a rotation")
        self.mesh.send_signal(paused, signal.SIGSTOP)
        root_arguments = ["--root-dir", "devnet/root-0", "--root-dir", "devnet/root-1"]
        self.mesh.run_command("renew", "network", "renew", *root_arguments)
        network = json.loads(pathlib.Path(self.mesh.network_file).read_text())
        self.mesh.run_command(
            "rotate", "network", "rotate-signers", *root_arguments, "--remove-key", network["signer_sets"][0]["keys"][3], "--threshold", "2",
            "--signer-url", ",".join(network["signer_urls"][:3]), *(f"--data-dir=devnet/data/{name}" for name in SIGNERS[:3]),
        )  # fmt: skip
        # The retired set has no threshold without these two.
        self.mesh.kill_processes(SIGNERS[2:])
        self.begin_phase(480, "resumed with the retired lease")
        self.mesh.send_signal(paused, signal.SIGCONT)

    def pause_majority(self):
        paused = self.draw_nodes(0.6)
        self.begin_phase(500, "60% paused", is_promised=False)
        self.mesh.send_signal(paused, signal.SIGSTOP)
        self.mesh.record_event("quorum_ends")
        self.wait_until(503)
        self.start_inspection()
        self.wait_until(545)
        self.mesh.record_event("quorum_returns")
        self.mesh.send_signal(paused, signal.SIGCONT)

    def erase_region(self):
        self.begin_phase(560, "all holders of one block erased; republished", is_promised=False)
        block_id = self.ledger.final_chain[self.generator.randrange(1024)]["id"]
        holders = [name for name, node in self.mesh.nodes.items() if block_id in sampler.measure_directory(node["data_dir"])[1]]
        self.mesh.kill_processes(holders)
        self.mesh.erase_disks(holders)
        self.mesh.record_event("region_erased")
        self.mesh.start_processes(holders)
        self.wait_until(575)
        _, audit = (future.result() for future in self.start_inspection())
        newer_range = f"1024-{self.ledger.get_final_count(time.time()) - 10}"
        ranges = ",".join([*audit.get("failing_ranges", []), newer_range])
        self.mesh.run_command("republish", "bridge", "--range", ranges, *self.mesh.source_arguments)
        self.begin_phase(0, "after the republication")
        self.start_inspection()


def run_to_file(path, *command):
    with open(path, "w") as output:
        subprocess.run(command, stdout=output, check=True)


def select_process(request):
    """Names the replay of a request. It keeps a returning client in one process, and the SDK's index queries apart from its fetches."""
    is_query = request["path"] == "sdk" and request["operation"] in ("find", "history", "watch")
    group = "query" if is_query else request["path"]
    return f"{group}-{int(request['client'].rpartition('-')[2] or request['id']) % PROCESS_COUNTS[group]}"


def start_replay(directory, name, requests, *command):
    trace_path = directory / f"trace-{name}.jsonl"
    trace_path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    with open(trace_path) as trace, open(directory / f"results-{name}.jsonl", "w") as results:
        return subprocess.Popen(command, stdin=trace, stdout=results)


def record_run(directory, binaries, seed, client_cores):
    mesh, recorder = Mesh(directory, binaries / "nuvola"), binaries / "recorder"
    block_count = source.INITIAL_BLOCK_COUNT + (LOAD_SECONDS + 300) // source.BLOCK_INTERVAL_SECONDS
    run_to_file(directory / "ledger.jsonl", recorder, "ledger", directory / "devnet/settings.json", str(block_count))
    ledger = source.Ledger(directory / "ledger.jsonl")
    cursor_file = directory / "devnet/data/bridge-0/cursor-0-.json"
    disk_sampler = multiprocessing.Process(target=sampler.sample_disks, args=(mesh.nodes, cursor_file, directory / "disks.jsonl"), daemon=True)
    disk_sampler.start()
    start_time = time.time() + 15
    trace = workload.create_trace(ledger, start_time, LOAD_SECONDS, seed)
    requests_by_process = collections.defaultdict(list)
    for request in trace:
        requests_by_process[select_process(request)].append(request)
    go_command = ["taskset", "-c", client_cores, recorder, "replay", mesh.network_file]
    js_command = ["taskset", "-c", client_cores, "node", SCRIPT_DIRECTORY / "replay.mjs", mesh.network_file, mesh.rpc_url]
    replays = [
        start_replay(directory, name, requests, *(js_command if requests[0]["path"] in ("sdk", "rpc") else go_command))
        for name, requests in requests_by_process.items()
    ]
    try:
        Schedule(mesh, ledger, start_time, seed).apply_faults()
        deadline = time.time() + MAX_DRAIN_SECONDS
        while time.time() < deadline and any(replay.poll() is None for replay in replays):
            time.sleep(1)
    finally:
        for replay in replays:
            replay.kill()
    mesh.kill_processes(list(mesh.pidfds))
    time.sleep(2 * sampler.SAMPLE_INTERVAL_SECONDS)
    disk_sampler.terminate()
    run_to_file(directory / "census.jsonl", recorder, "census", *(node["data_dir"] for node in mesh.nodes.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=pathlib.Path, help="has nuvola, nuvola-lab and recorder")
    parser.add_argument("output_directory", type=pathlib.Path, help="must not exist")
    parser.add_argument("--client-cores", required=True, help="4 cores for the clients, such as 4-7. The mesh has those of this script")
    parser.add_argument("--seed", type=int, default=1, help="selects the ledger, the trace and the faulty nodes")
    options = parser.parse_args()
    directory, binaries = options.output_directory.resolve(), options.binary_directory.resolve()
    directory.mkdir(parents=True)
    devnet_flags = f"""--nodes {NODE_COUNT} --cap 4MB-16MB --link reference --seed {options.seed} --transfers --detach
        --blocks {source.INITIAL_BLOCK_COUNT} --block-size 10kB --live-block-size 100kB
        --block-interval {source.BLOCK_INTERVAL_SECONDS}s --finality-depth {source.FINALITY_DEPTH}"""
    try:
        subprocess.run([binaries / "nuvola-lab", "devnet", "up", "--dir", directory / "devnet", *devnet_flags.split()], check=True)
        record_run(directory, binaries, options.seed, options.client_cores)
    finally:
        subprocess.run([binaries / "nuvola-lab", "devnet", "down", "--dir", directory / "devnet"], check=True)
    return subprocess.run([sys.executable, SCRIPT_DIRECTORY / "check.py", directory]).returncode


if __name__ == "__main__":
    sys.exit(main())
