#!/usr/bin/env python3
"""Plots latency and bytes against the Zipf exponent and the worker count.

Usage:
  bench/plot.py collect RESULTS_DIRECTORY > MEASUREMENTS.csv
  bench/plot.py draw MEASUREMENTS.csv OUTPUT.svg

RESULTS_DIRECTORY holds the JSON reports of `targets.sh exponents` and `targets.sh worker-scaling`.
"""

import collections
import csv
import json
import pathlib
import sys

import matplotlib.pyplot
import matplotlib.ticker

COLUMNS = ["series", "query", "routing", "exponent", "workers", "p50_ms", "network_bytes", "raw_bytes"]
REPORT_PATTERNS = {"exponent": "exponents-routing-*-planner.json", "workers": "worker_scaling-*-planner.json"}
LINE_STYLES = {"mode": "-", "top-100": "--", "median": "-.", "empty": ":"}
ROUTING_COLORS = {"shared": "tab:blue", "regional": "tab:orange", "hash": "tab:green"}


def read_rows(series, report_path):
    """Yields the values of COLUMNS for each query set of a report."""
    report = json.loads(report_path.read_text())
    for query_set in report["sets"]:
        if query_set["wrong_answers"] or query_set["errors"]:
            sys.exit(f"{report_path}: query set {query_set['name']} has wrong answers or errors")
        yield [
            series, query_set["name"], report["spec"]["routing"], report["spec"]["exponent"], report["cluster"]["worker_count"],
            round(query_set["latency_ms"]["p50"], 1), query_set["network_bytes"]["p50"], query_set["queries"][0]["stats"]["raw_bytes"],
        ]


def print_measurements(results_directory):
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(COLUMNS)
    for series, pattern in REPORT_PATTERNS.items():
        paths = list(results_directory.glob(pattern))
        if not paths:
            sys.exit(f"{results_directory} has no report that matches {pattern}")
        writer.writerows(sorted(row for path in paths for row in read_rows(series, path)))


def draw_series(latency_axes, bytes_axes, rows, series):
    """Draws one line per query and routing. The column named `series` is the x axis."""
    lines = collections.defaultdict(list)
    rows = sorted((row for row in rows if row["series"] == series), key=lambda row: float(row[series]))
    for row in rows:
        lines[row["routing"], row["query"]].append(row)
    for (routing, query), points in sorted(lines.items()):
        x_values = [float(row[series]) for row in points]
        style = {"color": ROUTING_COLORS[routing], "linestyle": LINE_STYLES[query], "marker": "o", "markersize": 4}
        latency_axes.plot(x_values, [float(row["p50_ms"]) for row in points], label=f"{query}, {routing}", **style)
        bytes_axes.plot(x_values, [float(row["network_bytes"]) / 1e6 for row in points], **style)
    bytes_axes.plot(
        [float(row[series]) for row in rows], [float(row["raw_bytes"]) / 100e6 for row in rows],
        color="tab:red", linewidth=1, label="1% of the raw data",
    )
    latency_axes.set(yscale="log", ylabel="median latency (ms)")
    bytes_axes.set(yscale="log", ylabel="network bytes per query (MB)")
    for axes in latency_axes, bytes_axes:
        axes.yaxis.set_major_formatter("{x:g}")
        axes.legend(fontsize="small", handlelength=3.5)
    latency_axes.yaxis.set_major_locator(matplotlib.ticker.LogLocator(subs=(1, 2, 5)))
    latency_axes.yaxis.set_minor_formatter("")


def draw_plot(measurements_path, output_path):
    with open(measurements_path, newline="") as file:
        rows = list(csv.DictReader(file))
    matplotlib.rcParams.update({"axes.grid": True, "grid.alpha": 0.3, "svg.fonttype": "none", "svg.hashsalt": ""})
    figure, axes = matplotlib.pyplot.subplots(2, 2, figsize=(10, 7), sharex="col", layout="constrained")
    draw_series(*axes[:, 0], rows, "exponent")
    draw_series(*axes[:, 1], rows, "workers")
    axes[1, 0].set(xlabel="Zipf exponent")
    axes[1, 1].set(xlabel="workers", xscale="log")
    axes[1, 1].xaxis.set_major_formatter("{x:g}")
    figure.savefig(output_path)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["collect", directory]:
            print_measurements(pathlib.Path(directory))
        case ["draw", measurements, output]:
            draw_plot(measurements, output)
        case _:
            sys.exit(__doc__)
