"""K845 and K936: a voter is restored late, without the others' --to-cursor.

It must refuse to join and say why. Once it is restored with that flag, it must have the restored history only. --control passes the flag at once.
"""
import re

import cluster
from cluster import DIRECTORY, VOTER_NAMES, run_command


def put_value(value: str) -> int:
    return int(re.findall(r"cursor (\d+)", run_command("put", "policy/billing", value)[1])[0])


def restore_late() -> tuple[bool, str]:
    cluster.create_cluster()
    url, early_names, late_names = DIRECTORY / "backup", VOTER_NAMES[:3], VOTER_NAMES[3:]
    late_endpoint = ["--endpoint", cluster.VOTER_ADDRESSES[late_names[0]]]
    cluster.start_process("follower", "backup", url, "--follow")
    cluster.wait_until(lambda: any(url.glob("snapshot-*")), "the backup has a snapshot")
    first_cursor, target, last_cursor = (put_value(value) for value in ("first", "restored", "discarded"))
    cluster.wait_until(lambda: any(b"discarded" in path.read_bytes() for path in url.glob("journal-*")), "the backup has the last write")
    cluster.stop_process("follower")
    cluster.erase_voters(VOTER_NAMES)
    cluster.restore_voters(early_names, url, "--to-cursor", target)
    cluster.wait_until(lambda: run_command("admin", "force-quorum", check=False)[0] == 0, "force-quorum succeeds")
    cluster.wait_for_voters(early_names)
    if not cluster.IS_CONTROL:
        cluster.restore_voters(late_names, url)
        if cluster.poll_until(lambda: cluster.is_serving(late_endpoint[1]), 15):
            return True, "the voter with another state has joined"
        if "different restores" not in (status := run_command("status", *late_endpoint, check=False)[1]):
            return True, f"its status does not name the cause: {status}"
        cluster.erase_voters(late_names)
    cluster.restore_voters(late_names, url, "--to-cursor", target)
    cluster.wait_for_voters(late_names)
    put_value("newest")
    history = run_command("history", "policy/billing", "--to-cursor", last_cursor, *late_endpoint)[1]
    revert_status, revert_output = run_command("revert", "policy/", "--to-cursor", first_cursor, "--dry-run", *late_endpoint, check=False)
    lists_discarded = "discarded" in history
    return lists_discarded or revert_status != 0, f"history lists the discarded write: {lists_discarded}; revert exited with {revert_status}: {revert_output}"


cluster.run_scenario(restore_late)
