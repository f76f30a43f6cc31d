#!/usr/bin/env python3
"""Run rounds of design variants. The variants of one round run concurrently.

Usage, as root on Linux: experiment.py ROUND... after `go build -o bin/ ./cmd/...`.
Each mesh has its own network namespace. NODE_COUNT overrides the mesh size.
Output: p50/p99 ms of all (A), header (H), body (B), receipts (R), new-client (N)
and tip (T) requests, failed/wrong/total requests (f), node+client CPU ms per
fetch (c), client bytes per verified byte (b) and p99 upload in kbit/s (u).
"""
import collections, os, pathlib, re, statistics, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor

BINARY_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent / "bin"
PEAK = "peak --nodes 150 --blocks 600 --duration 30s"
ROUTING = "peak --nodes 400 --rate 200 --blocks 600 --block-size 30kB --duration 20s"
TIP = "tip --nodes 200 --blocks 300 --duration 36s --warm-up 12s"
ROUNDS = {
    "transfer": [(PEAK, name) for name in ("default", "quic", "tcp", "narrow-waves", "no-repair", "no-repair,gossip")],
    "cpu": [(PEAK, name) for name in ("default", "no-offload", "two-threads", "no-timer-slack", "no-raw-calls")],
    "routing": [(ROUTING + suffix, name) for suffix in ("", " --bootnodes 12") for name in ("no-repair", "no-repair,classic-buckets")],
    "cache": [(TIP, "default"), (TIP, "no-prefetch"), (PEAK, "default"), (PEAK, "no-prefetch"), (PEAK, "no-prefetch,no-demand-cache")],
}
CLASSES = {"A": "overall", "H": "header", "B": "body", "R": "receipts", "N": "new client", "T": "under 2 min old"}
ROUND_CLASSES = {"transfer": "AHBR", "cpu": "A", "routing": "AHBN", "cache": "AT"}
TCP_SETUP = f"""ip tuntap add mode tun tun0; ip link set tun0 up txqueuelen 20000; ip address add 10.0.255.1/16 dev lo
ip route add 10.1.0.0/16 dev tun0 src 10.0.255.1; {BINARY_DIRECTORY}/tcp-link >/dev/null & trap "kill $!" EXIT"""


def summarize_placement(log_path):
    """Return min/mean/max copies, records below 8 copies, and each live block's ms to 8 copies."""
    events = collections.defaultdict(lambda: collections.defaultdict(list))
    for event, position, time in map(str.split, open(log_path)):
        events[event][position].append(int(time))
    copy_counts, delays = [], []
    for position, (queued_time, *_) in events["queued"].items():
        times = sorted(events["stored"][position])
        if queued_time < events["load"]["0"][0]:
            copy_counts.append(len(times))
        else:
            delays.append(str(times[7] - queued_time) if len(times) >= 8 else "-")
    start_time = min(times[0] for times in events["queued"].values())
    end_time = max(max(events["stored"][position]) for position, times in events["queued"].items() if times[0] < events["load"]["0"][0] and events["stored"][position])
    return (f"copies {min(copy_counts)}/{statistics.mean(copy_counts):.1f}/{max(copy_counts)} "
            f"<8:{sum(count < 8 for count in copy_counts)}/{len(copy_counts)} saved {','.join(delays)} all {end_time - start_time}")


def run_variant(round_name, arguments, switches):
    label = f"{round_name[:3]} {arguments[0]} {switches.split(',')[-1]}"
    if "NODE_COUNT" in os.environ:
        arguments += " --nodes " + os.environ["NODE_COUNT"]
    measures_placement = round_name == "transfer" and "no-repair" in switches
    with tempfile.NamedTemporaryFile() as log:
        script = f"""ip link set lo up
{TCP_SETUP if switches == "tcp" else ""}
timeout -k 8 120 {BINARY_DIRECTORY}/nuvola-lab scenario {arguments} --dir /dev/shm"""
        environment = dict(os.environ, NUVOLA_EXPERIMENT=switches, NUVOLA_EXPERIMENT_LOG=log.name if measures_placement else "")
        result = subprocess.run(["unshare", "--net", "bash", "-c", script], env=environment, capture_output=True, text=True)

        def find_numbers(pattern):
            return [float(text) for text in re.search(pattern.replace("#", r"([-+.\deInfNa]+)"), result.stdout).groups()]

        try:
            fields = ["{}{:.0f}/{:.0f}".format(key, *find_numbers(rf"  {CLASSES[key]} +\d+ +# +#")) for key in ROUND_CLASSES[round_name]]
            fields.append("f{1:.0f}/{2:.0f}/{0:.0f}".format(*find_numbers("requests=# .*failures=# wrong=#")))
            fields.append("c{:.2f}+{:.2f}".format(*find_numbers("node CPU per fetch: #"), *find_numbers("client CPU per fetch: #")))
            fields.append("b{:.2f} u{:.0f}".format(*find_numbers("over 20 kB: #"), *find_numbers("upload: .*p99 #")))
            if round_name == "cache":
                fields.append("{:.0f}MB".format(find_numbers("cache bytes: #")[0] / 1e6))
                fields.append("notyet {1:.0f}/{0:.0f}".format(*find_numbers(r"under 2 min old +# +\S+ +\S+ +\d+ +#")))
            if arguments.startswith("tip"):
                fields.append("saved {:.0f}".format(*find_numbers("saved blocks under 2 minutes old: #")))
            if measures_placement:
                fields += ["{} {:.0f}MB".format(name, find_numbers(name + " bytes before the load: #")[0] / 1e6) for name in ("sent", "received", "stored")]
                fields.append(summarize_placement(log.name))
        except AttributeError:
            fields = ["no result:", result.stderr[-110:].strip()]
    return " ".join([label, *fields])


for round_name in sys.argv[1:]:
    with ThreadPoolExecutor(len(ROUNDS[round_name])) as executor:
        print(*executor.map(lambda variant: run_variant(round_name, *variant), ROUNDS[round_name]), sep="\n", flush=True)
