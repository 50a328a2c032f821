#!/usr/bin/env python3
"""Draws write p99 against throughput: bench/plot/draw_latency.py < bench/plot/latency.csv > bench/plot/latency.svg"""
import csv
import math
import sys
from collections.abc import Iterator

COLORS = {"OneLog": "#0072b2", "Dragonboat": "#d55e00", "etcd": "#009e73"}
PANEL_TITLES = {"45": "45 nodes, 1,500 shards", "5": "5 nodes, 167 shards (etcd: one group)"}
PANEL_WIDTH, PLOT_WIDTH, PLOT_HEIGHT, LEFT_MARGIN, TOP_MARGIN = 450, 350, 270, 65, 40
TARGET_P99_MS = 10


def get_x(writes_per_second: float) -> float:
    return round(PLOT_WIDTH * math.log10(writes_per_second / 1000) / 3, 1)


def get_y(p99_ms: float) -> float:
    return round(PLOT_HEIGHT * (1 - math.log10(p99_ms) / 3), 1)


def draw_axes(title: str) -> Iterator[str]:
    yield f'<text x="{PLOT_WIDTH / 2}" y="-15" font-weight="bold">{title}</text>'
    yield f'<text x="{PLOT_WIDTH / 2}" y="{PLOT_HEIGHT + 40}">Writes/s</text>'
    yield f'<text transform="translate(-45 {PLOT_HEIGHT / 2}) rotate(-90)">Write p99, ms</text>'
    for p99_ms in (1, 10, 100, 1000):
        style = 'stroke="#333" stroke-dasharray="4"' if p99_ms == TARGET_P99_MS else 'stroke="#ddd"'
        yield f'<path d="M0 {get_y(p99_ms)}h{PLOT_WIDTH}" {style}/>'
        yield f'<text x="-6" y="{get_y(p99_ms) + 4}" text-anchor="end">{p99_ms:,}</text>'
    for rate in (1000, 10_000, 100_000, 1_000_000):
        yield f'<path d="M{get_x(rate)} 0v{PLOT_HEIGHT}" stroke="#ddd"/>'
        yield f'<text x="{get_x(rate)}" y="{PLOT_HEIGHT + 18}">{rate:,}</text>'


def draw_series(rows: list[dict[str, str]]) -> Iterator[str]:
    for index, (system, color) in enumerate(COLORS.items()):
        points = sorted((get_x(float(row["writes_per_second"])), get_y(float(row["p99_ms"]))) for row in rows if row["system"] == system)
        if not points:
            continue
        coordinates = " ".join(f"{x},{y}" for x, y in points)
        yield f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield from (f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>' for x, y in points)
        yield f'<text x="10" y="{20 + 18 * index}" text-anchor="start" font-weight="bold" fill="{color}">{system}</text>'


def draw_plot(rows: list[dict[str, str]]) -> Iterator[str]:
    size = f'width="{PANEL_WIDTH * len(PANEL_TITLES)}" height="{PLOT_HEIGHT + TOP_MARGIN + 55}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13" text-anchor="middle">'
    yield f'<rect {size} fill="white"/>'
    for index, (node_count, title) in enumerate(PANEL_TITLES.items()):
        yield f'<g transform="translate({LEFT_MARGIN + index * PANEL_WIDTH} {TOP_MARGIN})">'
        yield from draw_axes(title)
        yield from draw_series([row for row in rows if row["nodes"] == node_count])
        yield "</g>"
    yield "</svg>"


if __name__ == "__main__":
    print("\n".join(draw_plot(list(csv.DictReader(sys.stdin)))))
