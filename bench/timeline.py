#!/usr/bin/env python3
"""Runs bench/run.sh, and prints the latency beside the background work, one row per interval.

Usage: bench/timeline.py INTERVAL_SECONDS [RUN_ARGUMENTS]

The rates are sums over all nodes. The device is that of TMPDIR, including its other users. It needs Linux.
BENCH_REPORT names a file for the JSON report, which has every second.
"""
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from summarize import format_details, format_summary

Sample = tuple[float, Counter[str]]

METRICS = {
    'onelog_device_written_bytes_total{cause="log_payload"}': "log",
    'onelog_device_written_bytes_total{cause="log_padding"}': "log",
    'onelog_device_written_bytes_total{cause="log_overhead"}': "log",
    'onelog_device_written_bytes_total{cause="flush"}': "flush",
    'onelog_device_written_bytes_total{cause="compaction"}': "compact",
    'onelog_device_written_bytes_total{cause="expiry"}': "expiry",
    'onelog_device_written_bytes_total{cause="run_merge"}': "merge",
    "onelog_table_size_bytes": "tables",
    "onelog_log_syncs_total": "syncs",
    "go_gc_duration_seconds_count": "gc",
}
BYTE_RATES = ("written", "read", "discarded", "log", "flush", "compact", "expiry", "merge")
HEADER = "second p50 median_p99 max_p99 | MB/s: " + " ".join(BYTE_RATES) + " | ksyncs/s gc/s cores stolen | GB: tables disk"


def read_machine(directory: str) -> Counter[str]:
    device = os.stat(directory).st_dev
    disk = [int(field) * 512 for field in Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()]
    ticks = [int(field) for field in Path("/proc/stat").read_text().split("\n")[0].split()[1:9]]
    space = os.statvfs(directory)
    return Counter(read=disk[2], written=disk[6], discarded=disk[13], busy=sum(ticks[:3] + ticks[5:7]), stolen=ticks[7],
                   disk=(space.f_blocks - space.f_bfree) * space.f_frsize)


def read_node(address: str) -> Counter[str]:
    values: Counter[str] = Counter()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics", timeout=5) as response:
        for line in response.read().decode().splitlines():
            name, _, value = line.rpartition(" ")
            if name in METRICS:
                values[METRICS[name]] += int(float(value))
    return values


def sample_until_exit(process: subprocess.Popen[bytes], directory: str, interval: int) -> list[list[Sample]]:
    """Returns the samples of the machine, and those of each node. The nodes take turns, so that no burst of scrapes delays the load."""
    series: dict[str, list[Sample]] = {"": [(time.time(), read_machine(directory))]}
    addresses: list[str] = []
    while process.poll() is None:
        for path in [] if addresses else Path(directory).glob("*/data/cluster.json"):
            addresses = [node["http_address"] for node in json.loads(path.read_text())["nodes"]]
        for address in addresses or [""]:
            time.sleep(min(interval, 10) / len(addresses) if addresses else 0.5)
            series[""].append((time.time(), read_machine(directory)))
            if process.poll() is not None:
                break
            # A node that is stopping has no counters, or does not answer.
            with contextlib.suppress(OSError):
                if address and "syncs" in (values := read_node(address)):
                    series.setdefault(address, []).append((time.time(), values))
    return list(series.values())


def interpolate_sum(series: list[list[Sample]], instant: float) -> Counter[str]:
    total: Counter[str] = Counter()
    for samples in filter(None, series):
        before = next((sample for sample in reversed(samples) if sample[0] <= instant), samples[0])
        after = next((sample for sample in samples if sample[0] > instant), samples[-1])
        share = (instant - before[0]) / (after[0] - before[0]) if after[0] > before[0] else 0
        total.update({name: round(before[1][name] + share * (value - before[1][name])) for name, value in after[1].items()})
    return total


def format_row(seconds: list[dict[str, Any]], start_time: float, series: list[list[Sample]]) -> str:
    first, last = (interpolate_sum(series, start_time + second) for second in (seconds[0]["second"], seconds[-1]["second"] + 1))
    rates = {name: (last[name] - first[name]) / len(seconds) for name in ("syncs", "gc", "busy", "stolen", *BYTE_RATES)}
    p99s, tick_rate = [second["write_p99_ms"] for second in seconds], os.sysconf("SC_CLK_TCK")
    return " ".join([
        f"{seconds[0]['second']} {statistics.median(second['write_p50_ms'] for second in seconds):.1f} {statistics.median(p99s):.1f} {max(p99s):.0f} |",
        *(f"{rates[name] / 1e6:.0f}" for name in BYTE_RATES),
        f"| {rates['syncs'] / 1e3:.1f} {rates['gc']:.1f} {rates['busy'] / tick_rate:.0f} {rates['stolen'] / tick_rate:.1f}",
        f"| {last['tables'] / 1e9:.1f} {(last['disk'] - series[0][0][1]['disk']) / 1e9:.0f}",
    ])


def main() -> int:
    if len(sys.argv) < 2 or not sys.argv[1].isdigit() or int(sys.argv[1]) == 0:
        sys.exit(__doc__)
    interval = int(sys.argv[1])
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output:
        with subprocess.Popen([Path(__file__).with_name("run.sh"), *sys.argv[2:]], stdout=output, env={**os.environ, "TMPDIR": directory}) as process:
            series = sample_until_exit(process, directory, interval)
        output.seek(0)
        report_text = output.read().strip()
    if report_text:
        report = json.loads(report_text)
        print(HEADER)
        for index in range(0, len(report["timeline"]), interval):
            print(format_row(report["timeline"][index:index + interval], report["start_unix_ms"] / 1e3, series))
        print(format_summary(report))
        print(format_details(report))
        if "BENCH_REPORT" in os.environ:
            Path(os.environ["BENCH_REPORT"]).write_bytes(report_text)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
