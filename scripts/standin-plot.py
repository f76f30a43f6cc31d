#!/usr/bin/env python3
"""Plots loads with a fault, from the output of "nuvola-lab host merge --json"."""

import argparse
import json
import math
from pathlib import Path

import matplotlib.pyplot as plt

INTERVAL_SECONDS = 10
PANELS = {
    "p50_ms": "Median latency, ms",
    "p99_ms": "p99 latency, ms",
    "cpu_percent": "CPU per node, % of a core",
    "resident_mb": "Resident memory per node, MB",
    "sent_kbit_per_s": "Upload per node, kbit/s",
    "host_cpu_percent": "Host CPU, %",
}


def plot_report(panels, path):
    report = json.loads(path.read_text())
    periods = [period for period in report["timeline"] if period["request_count"] > 0]
    start_times = {cost["name"]: cost["start"] for cost in report["costs"]}
    fault_seconds = start_times["after fault"] - start_times["all"]
    seconds = [(index + 0.5) * INTERVAL_SECONDS - fault_seconds for index in range(len(periods))]
    label = f"{round(periods[0]['node_count'], -2):,} nodes"
    for panel, field in zip(panels, PANELS):
        values = [math.nan if period[field] is None else period[field] for period in periods]
        (line,) = panel.plot(seconds, values, linewidth=1.3, label=label)
        # An infinite latency is null in the report, and a marker on the top edge here.
        infinite_seconds = [second for second, value in zip(seconds, values) if math.isnan(value)]
        panel.plot(infinite_seconds, [1] * len(infinite_seconds), "^", color=line.get_color(),
                   transform=panel.get_xaxis_transform())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("report_files", type=Path, nargs="+")
    arguments = parser.parse_args()
    plt.rcParams.update({"font.size": 9, "svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, grid = plt.subplots(2, 3, figsize=(11, 6), sharex=True, layout="constrained")
    panels = list(grid.flat)
    for path in arguments.report_files:
        plot_report(panels, path)
    for panel, title in zip(panels, PANELS.values()):
        panel.set_title(title, loc="left")
        panel.set_ylim(bottom=0)
        panel.axvline(0, color="gray", linestyle=":")
        panel.grid(alpha=0.25)
    figure.supxlabel("Seconds since 30% of the nodes were silenced. A triangle marks a percentile at which requests failed.", fontsize=9)
    panels[0].legend(loc="lower left", frameon=False)
    figure.savefig(arguments.output_file)


if __name__ == "__main__":
    main()
