"""Follows a procedure of docs/operations.md on real processes. The exit status is 1 if it fails, and 2 after a setup error.

As root: TIDEMARK_BINARY=PATH unshare --net python3 runbooks.py lost-region|rolling-reboot [--control]

lost-region (K900): after the runbook "Lost region", verify and a confirmation succeed, no voter warns of its file,
  and the writer moves to the new preferred region (K1246).
  --control restarts the remaining voters too.
rolling-reboot (K888): three voters reboot in turn, each once the previous one passes /readyz, and writes do not stop.
  --control waits for /readyz?strict.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

REBOOT_DURATION_S = 3
MAX_WRITE_GAP_S = 2


class Cluster:
    """Runs voters on loopback. voters maps each name to its region."""

    def __init__(self, directory: Path) -> None:
        self.binary, self.directory = os.environ["TIDEMARK_BINARY"], directory
        self.voters: dict[str, str] = {}
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def get_address(self, name: str, port_offset: int = 0) -> str:
        return f"127.0.0.1:{self.ports.setdefault(name, 23000 + 2 * len(self.ports)) + port_offset}"

    def run_cli(self, endpoints: list[str], *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments, "--endpoint", ",".join(map(self.get_address, endpoints))]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=check)

    def get_writer(self, endpoints: list[str]) -> str:
        return str(json.loads(self.run_cli(endpoints, "status", "--output=json").stdout).get("writer", ""))

    def write_configuration(self, name: str, preferred_region: str) -> None:
        slots = ", ".join(f'{{name = "{voter}", region = "{region}", address = "{self.get_address(voter)}"}}' for voter, region in self.voters.items())
        (self.directory / f"{name}.toml").write_text(
            f'cluster = "production"\nname = "{name}"\ndata_dir = "{name}"\nhttp_listen = "{self.get_address(name, 1)}"\n'
            f'preferred_writer_region = "{preferred_region}"\nvoters = [{slots}]\n'
        )

    def boot_voter(self, name: str) -> None:
        """Starts the voter with a new boot ID and an empty /dev/shm."""
        boot_id_path = self.directory / f"{name}.boot_id"
        shutil.copyfile("/proc/sys/kernel/random/uuid", boot_id_path)
        script = 'mount -t tmpfs tmpfs /dev/shm && mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, str(boot_id_path), self.binary, "voter", "--config", f"{self.directory}/{name}.toml"]
        self.processes[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def stop_voter(self, name: str, signal_number: int) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(60)

    def wait_until_ready(self, name: str, query: str = "?strict") -> None:
        opener, deadline = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                opener.open(f"http://{self.get_address(name, 1)}/readyz{query}", timeout=5).close()
            except OSError:
                time.sleep(0.02)
            else:
                return
        raise TimeoutError(f"{name} is not ready after 60 s")

    def start_voters(self, count_per_region: int) -> None:
        self.voters = {f"{region}-{index + 1}": region for region in ("us-east", "us-west", "eu-west") for index in range(count_per_region)}
        for name in self.voters:
            self.write_configuration(name, "us-east")
            tolerance_flags = ["--rollback-tolerance=0"] if len(self.voters) % 2 else []
            subprocess.run([self.binary, "init", *tolerance_flags, f"--config={self.directory}/{name}.toml"], check=True, capture_output=True)
            self.boot_voter(name)
        for name in self.voters:
            self.wait_until_ready(name)


def follow_lost_region(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_voters(2)
    endpoints, replacements = ["us-east-1", "us-west-1", "eu-west-1"], {"us-east-1": "sa-east-1", "us-east-2": "sa-east-2"}
    for old_name in replacements:
        cluster.stop_voter(old_name, signal.SIGKILL)
    time.sleep(5)
    for old_name, new_name in replacements.items():
        del cluster.voters[old_name]
        cluster.voters[new_name] = "sa-east"
        cluster.write_configuration(new_name, "sa-east")
        cluster.run_cli(endpoints, "admin", "replace-voter", old_name, new_name, "sa-east", cluster.get_address(new_name))
        cluster.boot_voter(new_name)
        cluster.wait_until_ready(new_name)
        for name in cluster.voters:
            cluster.write_configuration(name, "sa-east")
        cluster.run_cli(endpoints, "fleet", "remove", old_name)
        endpoints = [new_name if name == old_name else name for name in endpoints]
    for name in cluster.voters if is_control else []:
        cluster.stop_voter(name, signal.SIGTERM)
        cluster.boot_voter(name)
        cluster.wait_until_ready(name)
    deadline = time.monotonic() + 45
    while not (writer := cluster.get_writer(endpoints)).startswith("sa-east") and time.monotonic() < deadline:
        time.sleep(1)
    time.sleep(3)
    statuses = [json.loads(cluster.run_cli([name], "status", "--output=json").stdout) for name in cluster.voters]
    warnings = [warning for status in statuses for warning in status.get("warnings") or [] if "configuration file" in warning]
    exit_statuses = [cluster.run_cli(endpoints, *command, check=False).returncode for command in (["verify"], ["fleet", "wait"])]
    is_correct = not warnings and not any(exit_statuses) and writer.startswith("sa-east")
    return is_correct, f"verify and fleet wait exit with {exit_statuses}; the writer is {writer}; the warnings are {warnings}"


def reboot_voters_in_turn(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_voters(1)
    save_times, stopped = [time.monotonic()], threading.Event()

    def write_until_stopped() -> None:
        while not stopped.is_set():
            if cluster.run_cli(list(cluster.voters), "put", "key", "value", check=False).returncode == 0:
                save_times.append(time.monotonic())

    writer = threading.Thread(target=write_until_stopped, daemon=True)
    writer.start()
    for name in 2 * list(cluster.voters):
        cluster.stop_voter(name, signal.SIGTERM)
        time.sleep(REBOOT_DURATION_S)
        cluster.boot_voter(name)
        cluster.wait_until_ready(name, "?strict" if is_control else "")
    stopped.set()
    writer.join()
    max_gap_s = max(later - earlier for earlier, later in itertools.pairwise([*save_times, time.monotonic()]))
    return max_gap_s < MAX_WRITE_GAP_S, f"the longest time without a saved write is {max_gap_s:.2f} s"


def main() -> int:
    scenarios = {"lost-region": follow_lost_region, "rolling-reboot": reboot_voters_in_turn}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            is_correct, observation = scenarios[arguments.scenario](cluster, arguments.control)
        except (OSError, subprocess.SubprocessError):
            traceback.print_exc()
            return 2
        finally:
            for name in list(cluster.processes):
                cluster.stop_voter(name, signal.SIGKILL)
    print(observation)
    return int(not is_correct)


if __name__ == "__main__":
    sys.exit(main())
