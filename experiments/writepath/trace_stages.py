"""Print the time of each stage of a write, from any region to each region's first replica, without the network's delay.

Usage: trace_stages.py DIRECTORY, the $STAGE_TRACE of a run with stage-trace.patch.
"""
import functools
import json
import pathlib
import statistics
import sys

WARM_UP_MS = 2500
QUORUM_SIZE = 3
WRITER = "us-east-voter-1"
VOTERS = [WRITER, "us-east-voter-2", "us-west-voter-1", "us-west-voter-2", "eu-west-voter-1"]
TOPOLOGY = json.loads((pathlib.Path(__file__).parents[2] / "internal/dev/topology/six-regions.json").read_text())
REPLICAS = [region + "-replica-1" for region in TOPOLOGY["regions"]]

# Times in ms by (stage, node, ID).
Times = dict[tuple[str, str, str], float]


@functools.cache
def get_delay(source_node: str, target_node: str) -> float:
    """Return the one-way delay in ms."""
    source, target = source_node.rsplit("-", 2)[0], target_node.rsplit("-", 2)[0]
    round_trips: dict[str, dict[str, float]] = TOPOLOGY["round_trip_ms"]
    return (round_trips.get(source, {}).get(target) or round_trips.get(target, {}).get(source, 0)) / 2


def read_events(directory: str) -> tuple[Times, list[tuple[str, str, str]]]:
    """Return the time of the first of each event, and the ID, forwarder and batch index of each write."""
    times: Times = {}
    writes = []
    for path in pathlib.Path(directory).iterdir():
        for line in path.read_text().splitlines()[:-1]:
            stage, node, event_id, link, time = line.split()
            times.setdefault((stage, node, event_id), int(time) / 1e6)
            if stage == "answered":
                writes.append((event_id, node, link))
    return times, writes


def measure_stages(times: Times, write_id: str, forwarder: str, index: str, replica: str) -> dict[str, float]:
    """Return the duration of each stage on the critical path of one write to replica."""
    source = min(VOTERS, key=lambda voter: times["applied", voter, index] + get_delay(voter, replica))
    quorum = sorted(VOTERS, key=lambda voter: times["synced", voter, index] + get_delay(voter, source))
    follower = quorum[QUORUM_SIZE - 1]
    if follower == WRITER:
        follower = VOTERS[1]
    ends = [
        ("generator", times["sent", forwarder, write_id], 0),
        ("client", times["submitted", forwarder, write_id], 0),
        ("gather", times["forwarded", forwarder, write_id], 0),
        ("forward", times["received", WRITER, write_id], get_delay(forwarder, WRITER)),
        ("seal", times["sealed", WRITER, index], 0),
        ("sync", times["synced", WRITER, index], 0),
        ("pack", times["packed", WRITER, index], 0),
        ("ship", times["arrived", follower, index], get_delay(WRITER, follower)),
        ("sync2", times["synced", follower, index], 0),
        ("ack", times["applying", source, index], get_delay(follower, source)),
        ("apply", times["applied", source, index], 0),
        ("feed", times["arrived", replica, index], get_delay(source, replica)),
        ("apply2", times["applied", replica, index], 0),
        ("watch", times["observed", replica, write_id], 0),
    ]
    starts = [times["scheduled", forwarder, write_id]] + [end for _, end, _ in ends]
    durations = {stage: end - start - delay for (stage, end, delay), start in zip(ends, starts)}
    return durations | {"total": sum(durations.values())}


def main() -> None:
    times, writes = read_events(sys.argv[1])
    measured_from = min(time for key, time in times.items() if key[0] == "scheduled") + WARM_UP_MS
    paths = []
    for write_id, forwarder, index in writes:
        for replica in REPLICAS:
            try:
                if times["scheduled", forwarder, write_id] >= measured_from:
                    paths.append(measure_stages(times, write_id, forwarder, index, replica))
            except KeyError:
                pass  # The write is part of the import, or a process ended before it wrote the event.
    paths.sort(key=lambda path: path["total"])
    slowest = paths[-len(paths) // 50:]
    print(f"{len(paths)} paths; ms: p50, mean, p99, mean of the slowest 2%")
    for stage in paths[0]:
        durations = [path[stage] for path in paths]
        percentiles = statistics.quantiles(durations, n=100)
        tail_mean = statistics.mean(path[stage] for path in slowest)
        print(f"{stage:9} {percentiles[49]:.2f} {statistics.mean(durations):.2f} {percentiles[98]:.2f} {tail_mean:.2f}")


main()
