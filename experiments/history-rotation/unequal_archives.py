#!/usr/bin/env python3
"""Retires voters and disks whose archives differ, or turn over under load, and checks that no history is lost and no step blocks.

It exits with 1 on a failure. It mounts a tmpfs for each voter, so run it as root under `unshare --mount`.
It uses 16 ports from --base-port. See journal/history-coverage.md.
"""

import argparse
import functools
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from rotate_voters import (
    ALL_VOTERS,
    NEW_VOTERS,
    OLD_VOTERS,
    Cluster,
    Load,
    log_event,
    wait_until,
)

MIB = 1 << 20
MIN_FREE_MIB = 256
LARGE_DISK_MIB = 2048
BLOCK_TIMEOUT_S = 25


class UnequalCluster(Cluster):
    """Gives each voter its own disk, settings and fault plan."""

    def __init__(self, directory: Path, binary: str, base_port: int) -> None:
        super().__init__(directory, binary, base_port)
        self.mounted_paths: set[Path] = set()
        self.write_plans({})

    def write_plans(self, blocked_names: dict[str, list[str]]) -> None:
        peers = {self.get_address(name): {"name": name, "region": region} for name, region in ALL_VOTERS.items()}
        for name in ALL_VOTERS:
            partitions = [{"members": [other], "block_inbound": True, "block_outbound": True} for other in blocked_names.get(name, [])]
            (self.directory / f"{name}.json").write_text(json.dumps({"peers": peers, "partitions": partitions}))
        for name in self.processes:
            self.send_request(name, "PUT", "/faults/reload")

    def get_plan_path(self, name: str) -> Path:
        return self.directory / f"{name}.json"

    def set_disk_size(self, name: str, size_mib: int) -> None:
        path = self.directory / name
        path.mkdir(exist_ok=True)
        options = f"size={size_mib}m,mode=0700" + (",remount" if path in self.mounted_paths else "")
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
        self.mounted_paths.add(path)

    def configure_voter(self, name: str, voters: dict[str, str], history: str, disk_mib: int) -> Path:
        self.set_disk_size(name, disk_mib)
        path = self.write_config(name, voters)
        path.write_text(path.read_text().replace('"5s"', '"2s"') + f"[history]\nmin_free_bytes={MIN_FREE_MIB * MIB}\n{history}\n")
        return path

    def create_cluster(self, history: str = "", disk_mib: int = LARGE_DISK_MIB) -> None:
        for name in OLD_VOTERS:
            subprocess.run([self.binary, "init", "--config", self.configure_voter(name, OLD_VOTERS, history, disk_mib)], check=True, capture_output=True)
            self.start_voter(name)
        wait_until("the cluster is ready", lambda: all(map(self.is_ready, OLD_VOTERS)))

    def erase_disk(self, name: str, disk_mib: int) -> None:
        self.stop_voter(name)
        for path in (self.directory / name).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.set_disk_size(name, disk_mib)
        self.start_voter(name)

    def run_admin(self, name: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([self.binary, "admin", *arguments, "--endpoint", self.get_address(name)], capture_output=True, text=True, check=False)
        if arguments[0] != "voters":
            log_event(f"{arguments[0]} exits with {result.returncode}: {result.stderr.strip().rpartition(chr(10))[2]}")
        return result

    def has_history_remark(self, name: str) -> bool:
        result = self.run_admin(name, "voters")
        return result.returncode != 0 or "history" in result.stdout


def becomes_true(condition: Callable[[], bool], timeout_s: float) -> bool:
    try:
        wait_until("the condition holds", condition, timeout_s)
    except TimeoutError:
        return False
    return True


def write_history(cluster: UnequalCluster, value_count: int) -> Load:
    """Saves values of 400 KB, and waits until the stores have trimmed them."""
    load, generator = Load(cluster), random.Random(1)
    for _ in range(value_count):
        load.put_value(generator, 400_000)
    time.sleep(15)
    return load


def report_loss(load: Load, name: str) -> bool:
    missing_count = load.count_missing_changes(name)
    log_event(f"the history lacks {missing_count} of {len(load.saved)} saved changes")
    return missing_count == 0


def check_lower_settings(history: str, cluster: UnequalCluster) -> bool:
    """Exchanges all voters for ones with lower settings."""
    cluster.create_cluster()
    load = write_history(cluster, 100)
    for name in NEW_VOTERS:
        path = cluster.configure_voter(name, NEW_VOTERS, history, LARGE_DISK_MIB)
        cluster.start_voter(name)
    if cluster.run_admin("old-1", "set-voters", str(path), "--timeout", f"{BLOCK_TIMEOUT_S}s").returncode == 0:
        return report_loss(load, "new-1")
    return report_loss(load, "old-1") and cluster.run_admin("old-1", "set-voters", str(path), "--abandon-history").returncode == 0


def check_smaller_disks(cluster: UnequalCluster) -> bool:
    """Replaces each disk with one that holds about three quarters of the history, for as long as the runbook's checks pass."""
    cluster.create_cluster()
    load = write_history(cluster, 500)
    disk_mib = MIN_FREE_MIB + int(cluster.get_metric("old-1", "archive_disk_bytes") * 0.8 / MIB) + 16
    for name in OLD_VOTERS:
        log_event(f"erasing {name}; remark about history: {cluster.has_history_remark(name)}")
        cluster.erase_disk(name, disk_mib)
        if becomes_true(functools.partial(cluster.is_ready, name), BLOCK_TIMEOUT_S):
            continue
        log_event(f"{name} is not ready: {cluster.send_request(name, 'GET', '/readyz?strict')[1].decode().strip()}")
        cluster.stop_voter(name)
        cluster.start_voter(name)
        if becomes_true(functools.partial(cluster.is_ready, name), 10):
            log_event(f"{name} is ready after a restart")
            continue
        cluster.set_disk_size(name, LARGE_DISK_MIB)
        wait_until(f"{name} is ready on an enlarged disk", functools.partial(cluster.is_ready, name), 60)
        break
    return report_loss(load, "old-1")


def check_unreachable_holder(is_holder_stopped: bool, cluster: UnequalCluster) -> bool:
    """Removes the only voter with the oldest files. The writer has no archive, and the two others restart and cannot reach the holder."""
    cluster.create_cluster()
    writer_name = next(name for name in OLD_VOTERS if cluster.get_metric(name, "voter_is_writer"))
    holder_name, *small_names = (name for name in OLD_VOTERS if name != writer_name)
    load = write_history(cluster, 300)
    cluster.stop_voter(writer_name)
    cluster.configure_voter(writer_name, OLD_VOTERS, "disabled=true", LARGE_DISK_MIB)
    cluster.start_voter(writer_name)
    for name in small_names:
        cluster.set_disk_size(name, MIN_FREE_MIB + 100)
    wait_until("the cluster is ready", lambda: all(map(cluster.is_ready, OLD_VOTERS)))
    cluster.run_admin(writer_name, "handover", writer_name)
    time.sleep(3)
    cluster.write_plans({holder_name: small_names} | {name: [holder_name] for name in small_names})
    for name in small_names:
        cluster.stop_voter(name)
        cluster.start_voter(name)
        wait_until(f"{name} is admitted", lambda: cluster.get_metric(name, "voter_admitted") == 1)  # noqa: B023
    if is_holder_stopped:
        cluster.stop_voter(holder_name)
    time.sleep(10)
    result = cluster.run_admin(writer_name, "remove-voter", holder_name, "--rollback-tolerance", "0", "--timeout", "15s")
    cluster.write_plans({})
    if is_holder_stopped and result.returncode != 0:
        cluster.start_voter(holder_name)
    time.sleep(8)
    return result.returncode in (0, 4) and report_loss(load, small_names[0])


def check_turnover(history: str, disk_mib: int, cluster: UnequalCluster) -> bool:
    """Replaces each disk and then exchanges all voters, while equal archives turn over. A step that blocks raises TimeoutError."""
    cluster.create_cluster(history, disk_mib)
    load = Load(cluster, value_sizes=range(20_000, 200_000))
    for thread in load.threads:
        thread.start()
    wait_until("the archives drop files", lambda: cluster.get_metric("old-1", "archive_oldest_cursor") > 1)
    start_time, cursor = time.monotonic(), max(load.saved.copy())
    wait_until("the archives have turned over", lambda: cluster.get_metric("old-1", "archive_oldest_cursor") > cursor)
    log_event(f"{cluster.get_metric('old-1', 'archive_disk_bytes') / MIB:.0f} MiB turn over in {time.monotonic() - start_time:.0f} s")
    log_event(f"{sum(cluster.has_history_remark('old-1') for _ in range(30))} of 30 listings of the voters have a remark about history")
    for name in OLD_VOTERS:
        wait_until("no voter has a remark about history", lambda: not cluster.has_history_remark("old-1"), 120)
        cluster.erase_disk(name, disk_mib)
        wait_until(f"{name} is ready", functools.partial(cluster.is_ready, name), 120)
        log_event(f"{name} is ready on a new disk")
    for name in NEW_VOTERS:
        path = cluster.configure_voter(name, NEW_VOTERS, history, disk_mib)
        cluster.start_voter(name)
    is_exchanged = cluster.run_admin("old-1", "set-voters", str(path), "--timeout", "180s").returncode == 0
    load.endpoints = list(NEW_VOTERS)
    cluster.processes["new-4"].kill()
    time.sleep(60)
    arguments = ("replace-voter", "new-4", "old-1", OLD_VOTERS["old-1"], cluster.get_address("old-1"))
    is_replaced = becomes_true(lambda: cluster.run_admin("new-1", *arguments).returncode == 0, 60)
    load.is_stopped = True
    return is_exchanged and is_replaced


CASES: dict[str, Callable[[UnequalCluster], bool]] = {
    "shorter-duration": functools.partial(check_lower_settings, 'duration="10s"'),
    "fewer-bytes": functools.partial(check_lower_settings, f"bytes={24 * MIB}"),
    "disabled": functools.partial(check_lower_settings, "disabled=true"),
    "equal-settings": functools.partial(check_lower_settings, ""),
    "smaller-disks": check_smaller_disks,
    "unreachable-holder": functools.partial(check_unreachable_holder, False),
    "stopped-holder": functools.partial(check_unreachable_holder, True),
    "turnover-by-bytes": functools.partial(check_turnover, f"bytes={128 * MIB}", LARGE_DISK_MIB),
    "turnover-by-age": functools.partial(check_turnover, 'duration="15s"', LARGE_DISK_MIB),
    "turnover-by-disk": functools.partial(check_turnover, "", 800),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--base-port", type=int, default=21000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = UnequalCluster(Path(directory), arguments.binary, arguments.base_port)
        try:
            has_passed = CASES[arguments.case](cluster)
            log_event("passed" if has_passed else "FAILED")
            return int(not has_passed)
        finally:
            for process in cluster.processes.values():
                process.kill()
                process.wait()
            for path in cluster.mounted_paths:
                subprocess.run(["umount", path], check=True)


if __name__ == "__main__":
    sys.exit(main())
