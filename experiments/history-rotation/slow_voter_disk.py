#!/usr/bin/env python3
"""Overwrites keys faster than one voter's small disk can trim them, and checks that it becomes ready afterwards (K1073).

It exits with 1 on a failure. It mounts a tmpfs, so run it as root under `unshare --mount`. It uses 16 ports from --base-port.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rotate_voters import OLD_VOTERS, Load, log_event, wait_until
from unequal_archives import MIB, UnequalCluster, becomes_true

DISK_MIB = 130
WRITTEN_MIB = 400
VALUE_SIZE = 400_000


def check_recovery(cluster: UnequalCluster) -> bool:
    *other_names, slow_name = OLD_VOTERS
    cluster.set_disk_size(slow_name, DISK_MIB)
    for name in OLD_VOTERS:
        path = cluster.write_config(name, OLD_VOTERS)
        retention = f"bytes={16 * MIB}" if name == slow_name else ""
        path.write_text(path.read_text().replace('duration="5s"', retention) + "[history]\ndisabled=true\n")
        subprocess.run([cluster.binary, "init", "--config", path], check=True, capture_output=True)
        cluster.start_voter(name)
    wait_until("the cluster is ready", lambda: all(map(cluster.is_ready, OLD_VOTERS)))
    load = Load(cluster, value_sizes=range(VALUE_SIZE, VALUE_SIZE + 1))
    load.endpoints = other_names
    for thread in load.threads:
        thread.start()
    wait_until("the overwrites are saved", lambda: len(load.saved) * VALUE_SIZE > WRITTEN_MIB * MIB)
    load.is_stopped = True
    time.sleep(15)
    is_ready = becomes_true(lambda: cluster.is_ready(slow_name) and cluster.run_command(slow_name, "verify") == 0, 40)
    log_event(f"ready: {is_ready}; {cluster.send_request(slow_name, 'GET', '/readyz?strict')[1].decode().strip()}")
    log_event(f"failed calls of the maintenance: {(cluster.directory / f'{slow_name}.log').read_text().count('store maintenance failed')}")
    return is_ready


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("--base-port", type=int, default=21000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = UnequalCluster(Path(directory), arguments.binary, arguments.base_port)
        try:
            return int(not check_recovery(cluster))
        finally:
            for process in cluster.processes.values():
                process.kill()
                process.wait()
            for path in cluster.mounted_paths:
                subprocess.run(["umount", path], check=True)


if __name__ == "__main__":
    sys.exit(main())
