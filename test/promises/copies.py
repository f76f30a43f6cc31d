"""Checks the copies on the disks, and the verdicts of the bridge, the audit and the monitor against them."""

import bisect
import collections

SAVED_COPIES = 8
DELETION_AUDIT_COPIES = 12
REPAIR_SECONDS = 120
# A sample takes up to this long, so it can show an event that follows its time.
SAMPLE_SECONDS = 2


class Timeline:
    def __init__(self, events):
        self.events = events

    def get_time(self, name):
        return next(event["time"] for event in self.events if event["event"] == name)

    def get_stopped_names(self, time):
        names = set()
        for event in (event for event in self.events if event["time"] <= time):
            if event["event"] in ("SIGKILL", "SIGSTOP"):
                names.update(event["names"])
            elif event["event"] in ("start", "SIGCONT"):
                names.difference_update(event["names"])
        return names

    def get_minority(self, time):
        changes = [event for event in self.events if event["event"] in ("cut", "heal") and event["time"] <= time]
        return set(changes[-1].get("names", [])) if changes else set()

    def has_restarted_since_cut(self, name, time):
        cut_time = max(event["time"] for event in self.events if event["event"] == "cut" and event["time"] <= time)
        return any(event["event"] == "start" and name in event["names"] and cut_time < event["time"] < time for event in self.events)

    def is_disk_replaced(self, name, time):
        return any(event["event"] == "replace_disks" and name in event["names"] and abs(event["time"] - time) < 2 * SAMPLE_SECONDS for event in self.events)


class Copies:
    """The holders of each record at each sample. `saved_counts` has the bridge's highest cursor so far."""

    def __init__(self, samples):
        self.times, self.holders, self.saved_counts = [sample["time"] for sample in samples], [], []
        holders, saved_count = collections.defaultdict(frozenset), 0
        for sample in samples:
            for name in sample["fill"]:
                for record_id in sample["added"][name] + sample["removed"][name]:
                    holders[record_id] ^= {name}
            saved_count = max(saved_count, sample["saved_count"])
            self.holders.append(holders.copy())
            self.saved_counts.append(saved_count)

    def find_sample(self, time):
        return max(0, bisect.bisect_right(self.times, time) - 1)


def check_samples(verdicts, ledger, timeline, copies, samples):
    erase_time = timeline.get_time("region_erased")
    previous_ids, replicated_ids, shortage_times = set(), set(), {}
    for index, sample in enumerate(samples):
        time, holders = sample["time"], copies.holders[index]
        saved_ids = set(ledger.list_saved_ids(copies.saved_counts[index]))
        stopped, minority = timeline.get_stopped_names(time), timeline.get_minority(time)
        # A deletion that this sample shows may have preceded a fault since the previous one.
        stopped_throughout = stopped & timeline.get_stopped_names(samples[max(0, index - 1)]["time"])
        for name, fill in sample["fill"].items():
            verdicts.observe("P5, K9 a directory is within its cap", fill <= 1, (time, name), fill)
            for record_id in saved_ids.intersection(sample["removed"][name]):
                if not timeline.is_disk_replaced(name, time):
                    side = {other for other in holders[record_id] - stopped_throughout if (other in minority) == (name in minority)}
                    verdicts.observe("K5 a deletion leaves 8 running holders on its side", len(side) >= SAVED_COPIES, (time, name, record_id), -len(side))
            if name in minority and name in timeline.get_minority(time - SAMPLE_SECONDS) and not timeline.has_restarted_since_cut(name, time):
                verdicts.observe("K6 a cut-off node deletes no saved record until it restarts", saved_ids.isdisjoint(sample["removed"][name]), (time, name))
        # The cursor passes a block once it is final, which is a minute after it was saved.
        replicated_ids.update(record_id for record_id, names in holders.items() if len(names) >= SAVED_COPIES)
        for record_id in saved_ids - previous_ids:
            is_replicated = record_id in replicated_ids if time > erase_time else len(holders[record_id]) >= SAVED_COPIES
            verdicts.observe("P2, K23 the cursor passes only records that reached 8 disks", is_replicated, (time, record_id))
        previous_ids = saved_ids
        if time < erase_time - SAMPLE_SECONDS:
            min_count = min(len(holders[record_id]) for record_id in saved_ids)
            verdicts.observe("P2, P6 every saved record stays on a disk", min_count > 0, time, -min_count)
            short_ids = [record_id for record_id in saved_ids if len(holders[record_id] - stopped - minority) < SAVED_COPIES]
            shortage_times = {record_id: shortage_times.get(record_id, time) for record_id in short_ids}
            duration = time - min(shortage_times.values(), default=time)
            verdicts.observe("K4 8 reachable copies within 2 minutes", duration < REPAIR_SECONDS, time, duration)


def check_cursor_without_quorum(verdicts, ledger, timeline, samples):
    start_time, end_time = timeline.get_time("quorum_ends"), timeline.get_time("quorum_returns")
    for sample in (sample for sample in samples if start_time < sample["time"] < end_time):
        verdicts.observe("K24 no block is saved without a quorum", sample["saved_count"] <= ledger.get_head_number(start_time) + 1, sample["time"])


def check_census(verdicts, ledger, copies, census):
    copy_counts = collections.Counter()
    for record in census:
        block = ledger.blocks_by_id.get(record["id"])
        if "tile" in record:
            is_equal = record["tile"] == ledger.compute_tile_digest(record["tile_index"])
        else:
            is_equal = block and all(record.get(part) == block[part] for part in ("header", "body", "receipts"))
        verdicts.observe("K1, K12 a stored record equals the source's", is_equal, record)
    copy_counts.update(record_id for record_id, _ in {(record["id"], record["node"]) for record in census})
    for record_id in ledger.list_saved_ids(copies.saved_counts[-1]):
        verdicts.observe("P2, O4 8 copies at the end", copy_counts[record_id] >= SAVED_COPIES, record_id, -copy_counts[record_id])


def expand_ranges(texts):
    return {number for text in texts or [] for number in range(int(text.split("-")[0]), int(text.split("-")[-1]) + 1)}


def check_command(verdicts, ledger, timeline, copies, command):
    label, report, exit_code = command["label"], command["report"], command["exit_code"]
    if label not in ("audit", "monitor"):
        verdicts.observe("K21, K26 renewal, rotation and republication exit with 0", exit_code == 0, command)
        return
    if timeline.get_time("quorum_ends") < command["start_time"] < timeline.get_time("quorum_returns"):
        if command["time"] < timeline.get_time("quorum_returns"):
            verdicts.observe("O1, O3 without a quorum: neither a pass nor a loss", exit_code != 0 and not report.get("missing_count") and not report.get("lost_count"), command)
        return
    stopped = timeline.get_stopped_names(command["start_time"]) & timeline.get_stopped_names(command["time"])
    period = copies.holders[copies.find_sample(command["start_time"]) : copies.find_sample(command["time"]) + 2]

    def count_copies(number, select):
        return select(len(holders[ledger.final_chain[number]["id"]] - stopped) for holders in period)

    if label == "monitor":
        for number in expand_ranges(report.get("lost_ranges")):
            verdicts.observe("Monitor: a lost block has no copy", count_copies(number, min) == 0, (command["time"], number))
        lost_count = sum(count_copies(number, max) == 0 for number in range(1024))
        verdicts.observe("Monitor: `lost` if and only if blocks are", (report.get("status") == "lost") == (lost_count > 0), command, lost_count)
    else:
        failing_numbers = expand_ranges(report.get("failing_ranges")) | expand_ranges(report.get("unchecked_ranges"))
        verdicts.observe("O21 an audit exits with 0 if and only if it passes", report and (exit_code == 0) == (not failing_numbers), command)
        for number in set(range(1024)) - failing_numbers if report else []:
            copy_count = count_copies(number, max)
            verdicts.observe("O2, O4 a block that passes an audit has 12 copies", copy_count >= DELETION_AUDIT_COPIES, (command["time"], number), -copy_count)
