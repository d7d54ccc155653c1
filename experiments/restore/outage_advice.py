"""K978: after restore --to-cursor, follows the printed advice for resume-ttls. A key whose TTL has ended must stay absent.

--control measures the outage from the put, whatever the advice says.
"""
import re
import time
from datetime import datetime

import cluster
from cluster import DIRECTORY, VOTER_NAMES, run_command

EXIT_NOT_FOUND = 5


def follow_advice() -> tuple[bool, str]:
    cluster.create_cluster()
    url = DIRECTORY / "backup"
    cluster.start_process("follower", "backup", url, "--follow")
    cluster.wait_until(lambda: any(url.glob("snapshot-*")), "the backup has a snapshot")
    put_time = time.time()
    target = re.findall(r"cursor (\d+)", run_command("put", "grants/alice", "admin", "--ttl", "25s")[1])[0]
    run_command("put", "policy/billing", "mistake")
    time.sleep(27)
    if run_command("get", "grants/alice", check=False)[0] != EXIT_NOT_FOUND:
        raise RuntimeError("the TTL has not ended")
    cluster.stop_process("follower")
    backup_time = time.time()
    run_command("backup", url)
    cluster.erase_voters(VOTER_NAMES)
    cluster.restore_voters(VOTER_NAMES, url, "--to-cursor", target)
    cluster.wait_until(lambda: run_command("put", "probe", "x", check=False)[0] == 0, "writes are saved")
    advice = re.search(r"OUTAGE is the time from (\S+)Z,", (DIRECTORY / f"{VOTER_NAMES[0]}.log").read_text())
    advised_start = datetime.fromisoformat(advice[1] + "+00:00").timestamp() if advice else backup_time  # Otherwise it asks for AGE_OF_THE_BACKUP.
    outage = int(time.time() - (put_time if cluster.IS_CONTROL else advised_start)) + 1
    run_command("admin", "resume-ttls", "--outage", f"{outage}s")
    status, output = run_command("get", "grants/alice", "--linearizable", check=False)
    return status != EXIT_NOT_FOUND, f"with --outage {outage}s, get exited with {status}: {output}"


cluster.run_scenario(follow_advice)
