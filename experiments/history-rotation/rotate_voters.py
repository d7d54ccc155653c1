#!/usr/bin/env python3
"""Replaces every voter's disk in turn and then exchanges all voters, under load and with partitions, and checks the history.

It follows the runbooks, and takes each step as soon as their checks pass. It exits with 1 if a saved change is missing.
It uses 16 ports from --base-port. See journal/history-rotation.md.
"""

import argparse
import base64
import hashlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

# Each voter has its own region, because the bandwidth limit applies only between regions.
OLD_VOTERS = {f"old-{number}": f"old-region-{number}" for number in range(1, 5)}
NEW_VOTERS = {f"new-{number}": f"new-region-{number}" for number in range(1, 5)}
ALL_VOTERS = OLD_VOTERS | NEW_VOTERS
REGIONS = list(ALL_VOTERS.values())
ROUND_TRIPS_MS = {region: dict.fromkeys(REGIONS[index + 1 :], 80) for index, region in enumerate(REGIONS[:-1])}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME = time.monotonic()
EXIT_RETIRED = 7


def log_event(text: str) -> None:
    print(f"{time.monotonic() - START_TIME:6.1f}s {text}", flush=True)


def wait_until(description: str, condition: Callable[[], bool], timeout_s: float = 400) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting until {description}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, directory: Path, binary: str, base_port: int) -> None:
        self.directory, self.binary, self.base_port = directory, binary, base_port
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.bandwidth_mbit = 0

    def get_address(self, name: str, port_offset: int = 0) -> str:
        return f"127.0.0.1:{self.base_port + 2 * list(ALL_VOTERS).index(name) + port_offset}"

    def write_config(self, name: str, voters: dict[str, str]) -> Path:
        slots = ",".join(f'{{name="{voter}", region="{region}", address="{self.get_address(voter)}"}}' for voter, region in voters.items())
        path = self.directory / f"{name}.toml"
        path.write_text(
            f'cluster="rotation"\nname="{name}"\ndata_dir="{name}"\ninsecure=true\nlisten="{self.get_address(name)}"\n'
            f'http_listen="{self.get_address(name, 1)}"\nvoters=[{slots}]\n[retention]\nduration="5s"\n'
        )
        return path

    def isolate_voters(self, names: Iterable[str] = ()) -> None:
        """Cuts the named voters off from the others, but not from each other. Without names it ends the partition."""
        members = list(names)
        plan = {
            "peers": {self.get_address(name): {"name": name, "region": region} for name, region in ALL_VOTERS.items()},
            "partitions": [{"members": members, "block_inbound": True, "block_outbound": True}] if members else [],
            "impairments": [{"members": list(ALL_VOTERS), "bandwidth_mbit": self.bandwidth_mbit}] if self.bandwidth_mbit else [],
            "topology": {"regions": REGIONS, "voters": list(OLD_VOTERS.values()), "round_trip_ms": ROUND_TRIPS_MS},
        }
        (self.directory / "plan.tmp").write_text(json.dumps(plan))
        (self.directory / "plan.tmp").rename(self.directory / "plan.json")
        for name in self.processes:
            self.send_request(name, "PUT", "/faults/reload")

    def get_plan_path(self, name: str) -> Path:
        return self.directory / "plan.json"

    def start_voter(self, name: str, binary: str = "") -> None:
        command = [binary or self.binary, "voter", "--config", f"{self.directory}/{name}.toml", "--fault-control", str(self.get_plan_path(name))]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def stop_voter(self, name: str) -> None:
        self.processes[name].terminate()
        self.processes[name].wait(60)

    def send_request(self, name: str, method: str, path: str, body: object = None) -> tuple[int, bytes]:
        """Returns the status 0 if there is no response."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{self.get_address(name, 1)}{path}", data, {"Content-Type": "application/json"}, method=method)
        try:
            with OPENER.open(request, timeout=20) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError as error:
            return 0, str(error).encode()

    def is_ready(self, name: str) -> bool:
        return self.send_request(name, "GET", "/readyz?strict")[0] == 200

    def get_metric(self, name: str, metric: str) -> float:
        lines = self.send_request(name, "GET", "/metrics")[1].decode().splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"tidemark_{metric} "))

    def run_command(self, name: str, *arguments: str) -> int:
        return subprocess.run([self.binary, *arguments, "--endpoint", self.get_address(name)], capture_output=True, check=False).returncode


class Load:
    """Puts random values through random voters, and records the hash of each that is saved."""

    def __init__(self, cluster: Cluster, value_sizes: range = range(100, 4000)) -> None:
        self.cluster, self.endpoints, self.is_stopped, self.value_sizes = cluster, list(OLD_VOTERS), False, value_sizes
        self.saved: dict[int, tuple[str, bytes]] = {}
        self.threads = [threading.Thread(target=self.run_client, args=(random.Random(seed),), daemon=True) for seed in range(16)]

    def put_value(self, generator: random.Random, size: int) -> None:
        key, value = f"load/{generator.randrange(20)}", base64.b64encode(generator.randbytes(size))[:size]
        status, body = self.cluster.send_request(generator.choice(self.endpoints), "POST", "/v1/put", {"key": key, "value": value.decode()})
        if status == 200:
            self.saved[json.loads(body)["cursor"]] = key, hashlib.sha256(value).digest()
        else:
            time.sleep(0.05)

    def run_client(self, generator: random.Random) -> None:
        while not self.is_stopped:
            self.put_value(generator, generator.choice(self.value_sizes))

    def count_missing_changes(self, name: str) -> int:
        missing, query = dict(self.saved), {"key": "load/", "prefix": "true"}
        while True:
            status, body = self.cluster.send_request(name, "GET", "/v1/history?" + urllib.parse.urlencode(query))
            page: dict[str, Any] = json.loads(body) if status == 200 else {}
            for event in page.get("events", []):
                if missing.get(event["cursor"]) == (event["key"], hashlib.sha256(event["value"].encode()).digest()):
                    del missing[event["cursor"]]
            if not page.get("next_page_token"):
                return len(missing)
            query["page_token"] = page["next_page_token"]


def replace_disk(cluster: Cluster, name: str, isolated_names: list[str], partition_s: float) -> None:
    cluster.stop_voter(name)
    shutil.rmtree(cluster.directory / name)
    cluster.start_voter(name)
    wait_until(f"{name} is admitted", lambda: cluster.get_metric(name, "voter_admitted") == 1)
    log_event(f"{name} is admitted with {cluster.get_metric(name, 'archive_pending_cursors'):.0f} pending cursors; isolating {isolated_names}")
    cluster.isolate_voters(isolated_names)
    time.sleep(partition_s)
    cluster.isolate_voters()
    wait_until(f"{name} is ready", lambda: cluster.is_ready(name))
    wait_until("verify succeeds", lambda: cluster.run_command(name, "verify") == 0)
    log_event(f"{name} is ready and verified, with {cluster.get_metric(name, 'archive_disk_bytes') / 2**20:.0f} MiB of history")


def exchange_voters(cluster: Cluster, load: Load) -> None:
    for name in NEW_VOTERS:
        path = cluster.write_config(name, NEW_VOTERS)
        cluster.start_voter(name)
    cluster.run_command("old-1", "admin", "set-voters", str(path), "--timeout", "3s")
    wait_until("the learners have a snapshot", lambda: all(cluster.get_metric(name, "keys") > 0 for name in NEW_VOTERS))
    for partition_s in (45, 8):
        log_event(f"isolating the learners for {partition_s} s, with pending cursors {[cluster.get_metric(name, 'archive_pending_cursors') for name in NEW_VOTERS]}")
        cluster.isolate_voters(NEW_VOTERS)
        time.sleep(partition_s)
        cluster.isolate_voters()
        time.sleep(8)
    load.endpoints = list(ALL_VOTERS)
    wait_until("the old voters have exited", lambda: all(cluster.processes[name].poll() == EXIT_RETIRED for name in OLD_VOTERS))
    load.endpoints = list(NEW_VOTERS)
    log_event(f"the old voters have exited; MiB of history: {[round(cluster.get_metric(name, 'archive_disk_bytes') / 2**20) for name in NEW_VOTERS]}")


def upgrade_voter(cluster: Cluster, name: str) -> None:
    cluster.stop_voter(name)
    cluster.start_voter(name)
    wait_until(f"{name} is upgraded", lambda: cluster.is_ready(name))


def run_rotation(cluster: Cluster, first_binary: str) -> int:
    """Returns the number of saved changes that the history lacks at the end."""
    cluster.isolate_voters()
    for name in OLD_VOTERS:
        subprocess.run([first_binary, "init", "--config", cluster.write_config(name, OLD_VOTERS)], check=True, capture_output=True)
        cluster.start_voter(name, first_binary)
    wait_until("the cluster is ready", lambda: all(map(cluster.is_ready, OLD_VOTERS)))
    load, generator = Load(cluster), random.Random(100)
    for _ in range(100):
        load.put_value(generator, 800_000)
    for thread in load.threads:
        thread.start()
    for name in OLD_VOTERS if first_binary != cluster.binary else []:
        upgrade_voter(cluster, name)
    time.sleep(8)
    cluster.bandwidth_mbit = 24  # A copy of the history then outlasts the partitions.
    cluster.isolate_voters()
    for name in OLD_VOTERS:
        other_name = generator.choice([other for other in OLD_VOTERS if other != name])
        replace_disk(cluster, name, generator.choice([[name], [other_name], [name, other_name]]), generator.uniform(2, 12))
    exchange_voters(cluster, load)
    time.sleep(10)
    load.is_stopped = True
    for thread in load.threads:
        thread.join()
    time.sleep(2)
    cluster.bandwidth_mbit = 0
    cluster.isolate_voters()
    missing_count = load.count_missing_changes("new-1")
    log_event(f"oldest cursors {[cluster.get_metric(name, 'archive_oldest_cursor') for name in NEW_VOTERS]}")
    log_event(f"the history lacks {missing_count} of {len(load.saved)} saved changes")
    return missing_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("--first-binary", help="an earlier release, which creates the cluster and is then upgraded")
    parser.add_argument("--base-port", type=int, default=21000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), arguments.binary, arguments.base_port)
        try:
            return int(run_rotation(cluster, arguments.first_binary or arguments.binary) > 0)
        finally:
            for process in cluster.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    sys.exit(main())
