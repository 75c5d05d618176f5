#!/usr/bin/env python3
"""Plots latency and bytes against the Zipf exponent and the worker count.

Usage: bench/plot.py RESULTS_DIRECTORY OUTPUT_FILE
The input is the JSON reports of `targets.sh exponents` and `targets.sh worker-scaling`.
"""

import collections
import json
import pathlib
import sys

import matplotlib.pyplot


def read_series(paths, get_x, get_label):
    """Maps each label to its (x, query set) points, sorted by x."""
    series = collections.defaultdict(list)
    for path in paths:
        report = json.loads(path.read_text())
        for query_set in report["sets"]:
            series[get_label(report, query_set)].append((get_x(report), query_set))
    return {label: sorted(points, key=lambda point: point[0]) for label, points in sorted(series.items())}


def draw_column(latency_axes, bytes_axes, series, x_label):
    for label, points in series.items():
        x_values = [x for x, _ in points]
        latency_axes.plot(x_values, [query_set["latency_ms"]["p50"] for _, query_set in points], marker="o", label=label)
        bytes_axes.plot(x_values, [query_set["network_bytes"]["p50"] / 1e6 for _, query_set in points], marker="o")
    latency_axes.set(yscale="log", ylabel="median latency (ms)")
    bytes_axes.set(yscale="log", ylabel="network bytes (MB)", xlabel=x_label)
    latency_axes.legend(fontsize="small")


def write_plot(results_directory, output_file):
    by_exponent = read_series(
        results_directory.glob("exponents-routing-*-planner.json"),
        lambda report: report["spec"]["exponent"],
        lambda report, query_set: f"{query_set['name']}, {report['spec']['routing']} keys",
    )
    by_worker_count = read_series(
        results_directory.glob("worker_scaling-*-planner.json"),
        lambda report: report["cluster"]["worker_count"],
        lambda _, query_set: query_set["name"],
    )
    if not by_exponent or not by_worker_count:
        sys.exit(f"{results_directory} lacks the reports of exponents or of worker-scaling")
    matplotlib.rcParams.update({"axes.grid": True, "grid.alpha": 0.3, "svg.fonttype": "none"})
    figure, axes = matplotlib.pyplot.subplots(2, 2, figsize=(10, 7), sharex="col", layout="constrained")
    draw_column(*axes[:, 0], by_exponent, "Zipf exponent")
    draw_column(*axes[:, 1], by_worker_count, "workers")
    axes[1, 1].set_xscale("log")
    figure.savefig(output_file)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    write_plot(pathlib.Path(sys.argv[1]), sys.argv[2])
