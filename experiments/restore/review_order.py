"""K844: follows the commands of the restore runbook in docs/backup.md, with an agent that is newer than the backup.

The agent must be able to register before the removal of replicas-before-restore. If the cluster accepts that removal earlier,
or a confirmation succeeds while the agent has the discarded value, that is the fault. --control omits the early removal.
"""
import json
import re
from pathlib import Path

import cluster
from cluster import DIRECTORY, VOTER_NAMES, run_command

REPLICA_ADDRESS = "127.0.0.1:22110"
REMOVAL = ["fleet", "remove", "replicas-before-restore"]


def list_runbook_commands() -> list[list[str]]:
    section = (Path(__file__).parents[2] / "docs/backup.md").read_text().partition("### Review access after a restore")[2]
    return [line.replace("leaked.pem", f"{DIRECTORY}/leaked/client-leaked.pem").split() for line in re.findall(r"^tidemark (.*)$", section, re.MULTILINE)]


def follow_runbook() -> tuple[bool, str]:
    cluster.create_cluster()
    run_command("certs", DIRECTORY / "tls", "--client", "leaked")
    (DIRECTORY / "leaked").symlink_to("tls")
    ca_file, certificate_file, key_file = cluster.get_tls_environment("replica-fleet").values()
    cluster.start_process("replica", "replica", "--name", "replica", "--region", "eu", "--data-dir", DIRECTORY / "replica", "--listen", REPLICA_ADDRESS,
                          "--join", ",".join(cluster.VOTER_ADDRESSES.values()), "--tls-ca", ca_file, "--tls-cert", certificate_file, "--tls-key", key_file)
    cluster.wait_until(lambda: cluster.is_serving(REPLICA_ADDRESS), "the replica serves")
    run_command("admin", "permissions", "grant", "--client", "agent", "--read", "policy/")
    old_cluster_id = json.loads(run_command("backup", DIRECTORY / "backup", "-o", "json")[1])["cluster_id"]
    run_command("put", "policy/billing", "allow")
    policy_path = DIRECTORY / "files/current/policy/billing"
    cluster.start_process("agent", "agent", "--name", "payments", "--prefix", "policy/", "--output-dir", DIRECTORY / "files", "--endpoint", REPLICA_ADDRESS,
                          environment=cluster.get_tls_environment("client-agent"))
    cluster.wait_until(policy_path.exists, "the agent writes its file")
    cluster.erase_voters(VOTER_NAMES)
    cluster.restore_voters(VOTER_NAMES, DIRECTORY / "backup")
    cluster.wait_for_voters(VOTER_NAMES)
    run_command("fleet", "rejoin", old_cluster_id)
    if not cluster.IS_CONTROL and run_command(*REMOVAL, check=False)[0] == 0:
        return True, "the cluster accepts the removal before any agent can register"
    for command in list_runbook_commands():
        # An agent delivers the restored state once it is registered.
        if command == REMOVAL and not cluster.poll_until(lambda: not policy_path.exists(), 20):
            return True, "the agent did not register in the 20 s before the removal"
        run_command(*command)
    status, output = run_command("put", "policy/billing", "deny", "--wait-fleet", check=False)
    value = policy_path.read_text() if policy_path.exists() else None
    return status != 0 or value != "deny", f"the put of 'deny' exited with {status} ({output}), and the file has {value!r}"


cluster.run_scenario(follow_runbook)
