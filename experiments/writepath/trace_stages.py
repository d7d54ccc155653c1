"""Print the time of each stage of a write, from any region to each timed replica, without the network's delay.

Usage: trace_stages.py TRACES LOGS. TRACES is the $STAGE_TRACE of a run with stage-trace.patch and GODEBUG=gctrace=1.
LOGS holds the nodes' logs from --artifacts, and the benchmark's standard error as generator.log.
"""
import bisect
import collections
import functools
import json
import pathlib
import re
import statistics
import sys
from typing import NamedTuple

VOTERS = [f"{region}-voter-{number}" for region in ("us-east", "us-west", "eu-west") for number in (1, 2)]
QUORUM_SIZE = len(VOTERS) // 2 + 1
TOPOLOGY = json.loads((pathlib.Path(__file__).parents[2] / "internal/dev/topology/six-regions.json").read_text())
COLLECTION = re.compile(r"^gc \d+ @([\d.]+)s \d+%: ([\d.]+)\+([\d.]+)\+([\d.]+) ms clock", re.MULTILINE)

# Times in ms by (stage, node, ID).
Times = dict[tuple[str, str, str], float]
Intervals = list[tuple[float, float]]


class Step(NamedTuple):
    stage: str
    # The step passes from source to node, and its duration excludes the network's delay.
    source: str
    node: str
    start: float
    end: float
    duration: float


@functools.cache
def get_delay(source_node: str, target_node: str) -> float:
    """Return the one-way delay in ms."""
    source, target = source_node.rsplit("-", 2)[0], target_node.rsplit("-", 2)[0]
    round_trips: dict[str, dict[str, float]] = TOPOLOGY["round_trip_ms"]
    return (round_trips.get(source, {}).get(target) or round_trips.get(target, {}).get(source, 0)) / 2


def read_events(directory: str) -> tuple[Times, dict[str, tuple[str, str]]]:
    """Return the time of the first of each event, and the forwarder and batch index of each write."""
    times: Times = {}
    writes = {}
    for path in pathlib.Path(directory).iterdir():
        for line in path.read_text().splitlines()[:-1]:
            stage, node, event_id, link, time = line.split()
            times.setdefault((stage, node, event_id), int(time) / 1e6)
            if stage == "answered":
                writes[event_id] = (node, link)
    return times, writes


def read_collections(directory: str, times: Times) -> dict[str, Intervals]:
    """Return the intervals in which each process collected garbage."""
    intervals: dict[str, Intervals] = collections.defaultdict(list)
    for path in pathlib.Path(directory).rglob("*.log"):
        for match in COLLECTION.finditer(path.read_text()):
            start = times.get(("started", path.stem, "0"), 0) + 1000 * float(match[1])
            intervals[path.stem].append((start - 1, start + sum(map(float, match.groups()[1:]))))
    return intervals


def has_overlap(intervals: Intervals, start: float, end: float) -> bool:
    index = bisect.bisect(intervals, (end, 0))
    return index > 0 and intervals[index - 1][1] > start


def measure_steps(times: Times, writer: str, write_id: str, forwarder: str, index: str, replica: str) -> list[Step]:
    """Return the critical path of one write to replica."""
    source = min(VOTERS, key=lambda voter: times["applied", voter, index] + get_delay(voter, replica))
    follower = sorted(VOTERS, key=lambda voter: times["synced", voter, index] + get_delay(voter, source))[QUORUM_SIZE - 1]
    ends = [
        ("generator", "sent", forwarder, write_id), ("client", "submitted", forwarder, write_id), ("gather", "forwarded", forwarder, write_id),
        ("forward", "received", writer, write_id), ("seal", "sealed", writer, index), ("sync", "synced", writer, index), ("pack", "packed", writer, index),
        ("ship", "arrived", follower, index), ("sync2", "synced", follower, index), ("ack", "applying", source, index), ("apply", "applied", source, index),
        ("feed", "arrived", replica, index), ("apply2", "applied", replica, index), ("watch", "observed", replica, write_id),
    ]
    steps, start, previous_node = [], times["scheduled", forwarder, write_id], forwarder
    for stage, event, node, event_id in ends:
        end = times[event, node, event_id]
        steps.append(Step(stage, previous_node, node, start, end, end - start - get_delay(previous_node, node)))
        start, previous_node = end, node
    return steps


def get_total(steps: list[Step]) -> float:
    return sum(step.duration for step in steps)


def is_collecting(step: Step, gc_intervals: dict[str, Intervals]) -> bool:
    source = "generator" if step.stage in ("generator", "client") else step.source
    node = "generator" if step.stage in ("generator", "watch") else step.node
    is_watching = step.stage == "watch" and has_overlap(gc_intervals[step.source], step.start, step.end)
    return is_watching or has_overlap(gc_intervals[source], step.start, step.start + step.duration) or has_overlap(gc_intervals[node], step.end - step.duration, step.end)


def abbreviate_node(node: str) -> str:
    region, role, number = node.rsplit("-", 2)
    return region[0] + region[3] + role[0] + number


def print_episodes(paths: list[list[Step]], join_starts: list[float], gc_intervals: dict[str, Intervals]) -> None:
    """Print the intervals of 100 ms with the most time in steps of over 5 ms: join number, offset, share in percent, and the largest steps."""
    episodes: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for step in (step for path in paths for step in path if step.duration > 5):
        episodes[int(step.end // 100)][f"{step.stage[:3]}@{abbreviate_node(step.node)}{'g' * is_collecting(step, gc_intervals)}"] += round(step.duration)
    total = sum(steps.total() for steps in episodes.values())
    for interval, steps in sorted(episodes.items(), key=lambda item: -item[1].total())[:5]:
        number = bisect.bisect(join_starts, interval * 100 + 200)
        offset = interval / 10 - join_starts[number - 1] / 1000 if number else 0
        largest = ",".join(f"{name}:{100 * duration // steps.total()}" for name, duration in steps.most_common(2))
        print(f"{number}+{offset:.1f}:{100 * steps.total() // total}%{'G' * has_overlap(gc_intervals['generator'], interval * 100, interval * 100 + 100)} {largest}", end="; ")
    print()


def print_group(name: str, paths: list[list[Step]], gc_intervals: dict[str, Intervals]) -> None:
    """Print each stage's median, and its mean among the slowest 2% of paths with the part of that during a collection."""
    if len(paths) < 50:
        return
    paths.sort(key=get_total)
    slowest = paths[-len(paths) // 50:]
    cells = []
    for stage_index, first in enumerate(paths[0]):
        tail = [path[stage_index] for path in slowest]
        tail_mean = statistics.fmean(step.duration for step in tail)
        collecting_mean = statistics.fmean(step.duration * is_collecting(step, gc_intervals) for step in tail)
        median = statistics.median(path[stage_index].duration for path in paths)
        cells.append(f"{first.stage[:3]}{first.stage[-1].strip('abcdefghijklmnopqrstuvwxyz')} {median:.2f}/{tail_mean:.1f}" + (f"g{collecting_mean:.1f}" if collecting_mean > 0.3 else ""))
    print(f"{name} {get_total(paths[len(paths) // 2]):.1f} {get_total(paths[len(paths) * 99 // 100]):.1f}:", " ".join(cells).replace(" 0.", " .").replace("/0.", "/."))


def print_worst_replica(paths: list[list[Step]]) -> None:
    """Print the nodes and stages that have a median of over 5 ms, on the path to the replica with the highest median."""
    by_replica = collections.defaultdict(list)
    for path in paths:
        by_replica[path[-1].node].append(path)
    replica, worst = max(by_replica.items(), key=lambda item: statistics.median(map(get_total, item[1])))
    for steps in zip(*worst):
        if statistics.median(step.duration for step in steps) > 5:
            print("late", abbreviate_node(replica), steps[0].stage, abbreviate_node(statistics.mode(step.source for step in steps)), end="; ")


def print_longest_collections(directory: str, times: Times, load_start: float) -> None:
    """Print the three longest collections under load: process, second, and the ms of its first stop, its marking and its second stop."""
    cycles, load_end = [], max(time for key, time in times.items() if key[0] == "scheduled")
    for path in pathlib.Path(directory).rglob("*.log"):
        for match in COLLECTION.finditer(path.read_text()):
            phases = [round(float(phase)) for phase in match.groups()[1:]]
            start = times.get(("started", path.stem, "0"), 0) + 1000 * float(match[1])
            if load_start < start < load_end:
                cycles.append((sum(phases), abbreviate_node(path.stem) if "-" in path.stem else "gen", round((start - load_start) / 1000), phases))
    print(*(f"{name}@{second}:{'+'.join(map(str, phases))}" for _, name, second, phases in sorted(cycles)[-3:]), end=" ")


def main() -> None:
    times, writes = read_events(sys.argv[1])
    gc_intervals = read_collections(sys.argv[2], times)
    writer = next(node for stage, node, _ in times if stage == "received")
    joiners = [node for stage, node, _ in times if stage == "complete"]
    joins = sorted((times["started", node, "0"], times["complete", node, "0"]) for node in joiners)
    installs = sorted((times["started", node, "0"] - 100, times["installed", node, "0"]) for node in joiners)
    groups = collections.defaultdict(list)
    for stage, replica, write_id in times:
        try:
            if stage == "observed":
                steps = measure_steps(times, writer, write_id, *writes[write_id], replica)
                is_joining = has_overlap(joins, steps[0].start, steps[-1].end)
                if replica not in joiners:
                    groups["index" if has_overlap(installs, steps[0].start, steps[-1].end) else "copy" if is_joining else "steady"].append(steps)
                elif steps[0].start < times["complete", replica, "0"]:
                    groups["joiner"].append(steps)
        except KeyError:
            pass  # A process ended before it wrote the event.
    for name, paths in sorted(groups.items()):
        print_group(name, paths, gc_intervals)
    print_episodes([path for paths in groups.values() for path in paths], [start for start, _ in joins], gc_intervals)
    print_worst_replica([path for paths in groups.values() for path in paths])
    load_start = min(time for key, time in times.items() if key[0] == "scheduled")
    print_longest_collections(sys.argv[2], times, load_start)
    for node in [writer, VOTERS[2], "us-west-replica-1", "generator", *joiners[:1]]:
        durations = [end - start - 1 for start, end in gc_intervals[node] if start > load_start] or [0]
        print(f"gc {len(durations)}x{statistics.fmean(durations):.0f}", end=" ")
    for node in joiners:
        events = ["installing", "installed", "serving", "copying", "complete"]
        print("J", *(round(times.get((event, node, "0"), 0) - times["started", node, "0"]) for event in events), end=" ")
    print()


main()
