#!/usr/bin/env python3
"""Checks the output directory of run.py against the promises, prints the tables, and exits with 1 after a violation."""

import collections
import json
import math
import pathlib
import sys

import answers
import copies
from source import Ledger, read_json_lines

MAX_P99_SECONDS = 2
MAX_PRINTED_VIOLATIONS = 4
PATHS = ("native", "udp-blocked", "sdk", "rpc")


class Verdicts:
    def __init__(self):
        self.counts, self.violations, self.extremes = collections.Counter(), collections.defaultdict(list), {}

    def observe(self, promise, has_held, evidence, measure=None):
        """Counts one observation, and keeps the promise's largest measure. Counts of copies are negated, so that the least is kept."""
        self.counts[promise] += 1
        if measure is not None:
            self.extremes[promise] = max(measure, self.extremes.get(promise, measure))
        if not has_held:
            self.violations[promise].append(evidence)
        return has_held

    def print_table(self):
        print("\n| Promise | Observations | Violations | Extreme |\n| --- | --- | --- | --- |")
        for promise, count in sorted(self.counts.items()):
            extreme = f"{abs(self.extremes[promise]):.3g}" if promise in self.extremes else ""
            print(f"| {promise} | {count:,} | {len(self.violations.get(promise, []))} | {extreme} |")
        for promise, violations in sorted(self.violations.items()):
            for evidence in violations[:MAX_PRINTED_VIOLATIONS]:
                print(f"{promise}: {json.dumps(evidence)[:900]}")


def compute_p99(values):
    return sorted(values)[math.ceil(0.99 * len(values)) - 1] if values else math.nan


def check_retrieval(verdicts, ledger, timeline, disk_copies, exchanges):
    """Prints each phase's requests for saved blocks. A failure counts as infinitely slow."""
    phases = [event for event in timeline.events if event["event"] == "phase"]
    latencies = collections.defaultdict(list)
    for request, result in exchanges:
        block = answers.get_requested_block(ledger, request)
        if block and not block["is_orphan"] and block["number"] < disk_copies.saved_counts[disk_copies.find_sample(request["time"])]:
            phase_index = max(0, sum(phase["time"] <= request["time"] for phase in phases) - 1)
            is_answered = result["outcome"] in ("ok", "no_such_index")
            group = request["path"] if request["operation"] in ("fetch", "item", "rpc") else "query"
            latencies[phase_index, group].append(result["end_time"] - request["time"] if is_answered else math.inf)
            if phases[phase_index]["is_promised"] and group != "query":
                verdicts.observe("P3, K29 a saved piece is returned", is_answered, {**request, **result})
    print(f"| Second | Phase | Fetches of saved blocks | Failed | p99 in ms: {'; '.join(PATHS)} | Ranges and index queries; failed |\n{'| --- ' * 6}|")
    for index, phase in enumerate(phases):
        groups, queries = [latencies[index, path] for path in PATHS], latencies[index, "query"]
        failures = "; ".join(str(group.count(math.inf)) for group in groups)
        percentiles = "; ".join(f"{compute_p99(group) * 1000:,.0f}" for group in groups)
        second = phase["time"] - phases[0]["time"]
        print(f"| {second:.0f} | {phase['name']} | {sum(map(len, groups)):,} | {failures} | {percentiles} | {len(queries)}; {queries.count(math.inf)} |")
        if phase["is_promised"] and groups[0]:
            p99 = compute_p99([latency for group in groups for latency in group])
            verdicts.observe("P3 a phase's p99 is under 2 s", p99 < MAX_P99_SECONDS, phase, p99)


def check_run(directory):
    verdicts, ledger = Verdicts(), Ledger(directory / "ledger.jsonl")
    timeline, samples = copies.Timeline(read_json_lines(directory / "events.jsonl")), read_json_lines(directory / "disks.jsonl")
    disk_copies, requests, results_by_id = copies.Copies(samples), [], collections.defaultdict(list)
    for trace_path in sorted(directory.glob("trace-*.jsonl")):
        requests += read_json_lines(trace_path)
        for result in read_json_lines(directory / trace_path.name.replace("trace", "results")):
            results_by_id[result["id"]].append(result)
    stop_time, resume_time = timeline.get_time("signing_stops"), timeline.get_time("signing_resumes")
    exchanges = answers.check_answers(verdicts, ledger, requests, results_by_id, stop_time, resume_time)
    check_retrieval(verdicts, ledger, timeline, disk_copies, exchanges)
    copies.check_samples(verdicts, ledger, timeline, disk_copies, samples)
    copies.check_cursor_without_quorum(verdicts, ledger, timeline, samples)
    copies.check_census(verdicts, ledger, disk_copies, read_json_lines(directory / "census.jsonl"))
    for event in timeline.events:
        if event["event"] == "command":
            copies.check_command(verdicts, ledger, timeline, disk_copies, event)
        elif event["event"] in ("SIGKILL", "unexpected_exit"):
            verdicts.observe("No process exits by itself", event["event"] == "SIGKILL", event)
    verdicts.print_table()
    print("\nOutcomes:", dict(collections.Counter(result["outcome"] for _, result in exchanges)))
    print(f"Scheduling lag at p99: {compute_p99([result['start_time'] - request['time'] for request, result in exchanges]) * 1000:.0f} ms")
    rejected_counts = {request["client"] or request["id"]: result.get("rejected_count", 0) for request, result in exchanges}
    print("Replies that Go clients rejected:", sum(rejected_counts.values()))
    return verdicts


if __name__ == "__main__":
    sys.exit(bool(check_run(pathlib.Path(sys.argv[1])).violations))
