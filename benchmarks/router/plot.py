"""Plots the benchmark's output. Usage: python -m benchmarks.router.plot RESULTS_CSV IMAGE_FILE"""

import csv
import re
import statistics
import sys
from collections import defaultdict

from matplotlib.figure import Figure

PANELS = (
    ("Streams per core, equal delivery", r"equal/(.+)/limit", "stream_count"),
    ("CPU µs per token at 1,000 streams", r"equal/(.+)/fixed", "cpu_us_per_token"),
    ("Streams per core, merged delivery", r"merged/(.+)/limit", "stream_count"),
    ("CPU µs per token, by worker count", r"scaling/(.+)", "cpu_us_per_token"),
)


def draw_panel(axes, rows, title, pattern, column):
    """Draw each series' median as a bar and its runs as dots."""
    values_by_name = defaultdict(list)
    for row in rows:
        if match := re.fullmatch(pattern, row["series"]):
            values_by_name[match[1]].append(float(row[column]))
    for name, values in values_by_name.items():
        color = "tab:blue" if name == "spotmesh" or name.isdigit() else "silver"
        axes.barh(name, statistics.median(values), color=color)
        axes.plot(values, [name] * len(values), ".", color="black")
    axes.set_title(title, loc="left")
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)


def main():
    results_file, image_file = sys.argv[1:]
    with open(results_file, newline="") as file:
        rows = list(csv.DictReader(file))
    figure = Figure(figsize=(10, 5.5), layout="constrained")
    for axes, panel in zip(figure.subplots(2, 2).flat, PANELS, strict=True):
        draw_panel(axes, rows, *panel)
    figure.savefig(image_file, dpi=110)


if __name__ == "__main__":
    main()
