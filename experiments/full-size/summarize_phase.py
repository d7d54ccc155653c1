"""Prints where the time of one phase went, from the output of sample_machine.py and of the scenario edits-phase.

Usage: summarize_phase.py DIRECTORY START_UNIX_TIME END_UNIX_TIME [WINDOW_SECONDS]
"""
import collections
import itertools
import json
import pathlib
import statistics
import sys
from typing import Any

Row = dict[str, Any]
STAGES = ("order", "seal", "sync", "quorum", "apply")
WAIT_REASONS = ("archive", "other_writes", "slow_region", "window")


def read_rows(path: pathlib.Path) -> list[Row]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def read_samples(path: pathlib.Path) -> list[Row]:
    """Gives each sample all metrics, of which the file has only the changed ones."""
    samples = read_rows(path)
    metrics: dict[str, float] = {}
    for sample in samples:
        sample["metrics"] = metrics = metrics | sample.get("changed_metrics", {})
    return samples


def print_clients(rows: list[Row], start: int, end: int) -> None:
    """Latencies are those of the worst node: the median of its rows' percentiles, and the greatest value."""
    rows = [row for row in rows if start < row["Time"] <= end]
    totals = {name: sum(row.get(name, 0) for row in rows) for name in ("Saved", "Refused", "Unknown", "Skipped", "FailedReads")}
    parts = [f"saved/s={totals.pop('Saved') / (end - start):.0f}", *(f"{name}={count}" for name, count in totals.items() if count)]
    for kind in ("Saved", "Visible"):
        rows_by_node = collections.defaultdict(list)
        for row in rows:
            if row.get(kind):
                rows_by_node[row["Node"]].append(row)
        if rows_by_node:
            p50, p99 = (max((statistics.median(row[name] for row in node_rows), node) for node, node_rows in rows_by_node.items()) for name in ("P50", "P99"))
            parts.append(f"{'replies' if kind == 'Saved' else 'visible'}={p50[0]:.0f}/{p99[0]:.0f}/{max(row['Max'] for row in rows if row.get(kind)):.0f}({p99[1]})")
    print(start, *parts)


def print_machine(name: str, samples: list[Row], start: int, end: int) -> None:
    samples = [sample for sample in samples if start <= sample["time"] <= end + 0.5]
    if len(samples) < 2:
        return
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]

    def get_rate(counter: str) -> float:
        return float((last[counter] - first[counter]) / seconds)

    def get_increase(metric: str) -> float:
        """Adds only the rising steps, because a restart resets a metric."""
        values = [sample["metrics"].get(metric, 0) for sample in samples]
        return float(sum(max(after - before, 0) for before, after in itertools.pairwise(values)))

    interface = max((key for key in last if key.startswith("net_")), key=lambda key: last[key][1] + last[key][3])
    received, _, sent = ((last[interface][index] - first[interface][index]) / seconds / 1e6 for index in range(3))
    stages = [f"{stage}={get_increase(f'write_stage_duration_seconds_sum{{stage={stage}}}') * 1000 / count:.1f}" for stage in STAGES
              if (count := get_increase(f"write_stage_duration_seconds_count{{stage={stage}}}"))]
    waits = [f"wait_{reason}={wait:.0%}" for reason in WAIT_REASONS if (wait := get_increase(f"flow_wait_seconds_total{{reason={reason}}}") / seconds) > 0.01]
    peaks = [f"{label}={peak:.3g}" for label, metric, factor in (("store", "store_disk_bytes", 1e-9), ("backlog", "archive_backlog_ratio", 1),
             ("GAP", "archive_gap_cursors", 1), ("lag", "replication_lag_seconds", 1)) if (peak := max(sample["metrics"].get(metric, 0) for sample in samples) * factor) > 0.01]
    print(start, name, f"cores={get_rate('busy_s'):.1f} withheld={get_rate('steal_s'):.1f}",
          f"disk={get_rate('disk_read_bytes') / 1e6:.0f}r/{get_rate('disk_write_bytes') / 1e6:.0f}w/{get_rate('disk_busy_s'):.0%} net={received:.0f}in/{sent:.0f}out",
          f"anon={max(sample.get('RssAnon', 0) for sample in samples) / 1e9:.1f} free={min(sample['disk_free_bytes'] for sample in samples) / 1e9:.1f}",
          f"cursors/s={get_increase('cursor') / seconds:.0f}", *stages, *waits, *peaks)


def print_transitions(name: str, samples: list[Row], start: int, end: int) -> None:
    """Prints the seconds after start at which the node's phase or state changed."""
    transitions: list[tuple[float, str]] = []
    for sample in samples:
        status = sample.get("status", {})
        state = "/".join(dict.fromkeys((status.get("phase", "down"), status.get("state", "down")))).replace("complete/", "")
        if start <= sample["time"] <= end and (not transitions or transitions[-1][1] != state):
            transitions.append((sample["time"] - start, state))
    if len(transitions) > 1:
        print(name, *(f"{seconds:.0f}:{state}" for seconds, state in transitions))


def main() -> None:
    directory, start, end = pathlib.Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    step = int(sys.argv[4]) if len(sys.argv) > 4 else end - start
    windows = [(window_start, min(window_start + step, end)) for window_start in range(start, end, step)]
    rows = [row for path in directory.glob("*.timeline") for row in read_rows(path)]
    for window in windows:
        print_clients(rows, *window)
    machines = {path.stem: read_samples(path) for path in sorted(directory.glob("*.samples"))}
    for name, samples in machines.items():
        for window in windows:
            print_machine(name, samples, *window)
    for name, samples in machines.items():
        print_transitions(name, samples, start, end)


if __name__ == "__main__":
    main()
