#!/usr/bin/env python3
"""Prints one line for the JSON report of `onelog bench` or `peer-bench` on standard input.

With --details it adds the bytes per write by cause, the event counts and the p99 over time.
"""
import json
import sys
from typing import Any

EVENT_COUNTERS = ("flushes", "log_truncated_segments", "elections", "leadership_transfers", "snapshots_sent")
TIMELINE_INTERVAL_COUNT = 15


def format_summary(report: dict[str, Any]) -> str:
    server = report.get("server", {})
    latency = report["write_latency_ms" if report["write_count"] else "read_latency_ms"]
    return (
        f"rate={report['rate']:.0f} writes/s={report['writes_per_second']:.0f} reads/s={report['reads_per_second']:.0f}"
        f" ms={latency['p50']:.2f}/{latency['p99']:.1f}/{latency['p999']:.1f}"
        f" cores={server.get('cores', 0):.1f} us/write={server.get('cpu_us_per_write', 0):.1f}"
        f" B/write={server.get('device_bytes_per_write', 0):.0f} GB={server.get('peak_rss_bytes', 0) / 1e9:.1f}"
        f" errors={report['error_count']}+{report['warmup_error_count']} verified={report['verified']}"
    )


def format_details(report: dict[str, Any]) -> str:
    counters = report.get("server", {}).get("counters", {})
    write_count = max(report["write_count"], 1)
    causes = [f"{name[:-6]}={value / write_count:.0f}" for name, value in counters.items() if name.endswith("_bytes") and value]
    events = [f"{name}={counters.get(name, 0)}" for name in EVENT_COUNTERS]
    events.append(f"syncs/s={counters.get('log_syncs', 0) / report['duration_seconds']:.0f}")
    p99s = [second["write_p99_ms"] for second in report["timeline"]]
    step = max(len(p99s) // TIMELINE_INTERVAL_COUNT, 1)
    worst_p99s = [f"{max(p99s[start:start + step]):.0f}" for start in range(0, len(p99s), step)]
    return " ".join([" B/write:", *causes, "\n", *events, "\n p99:", *worst_p99s])


if __name__ == "__main__":
    parsed_report = json.load(sys.stdin)
    print(format_summary(parsed_report))
    if "--details" in sys.argv:
        print(format_details(parsed_report))
