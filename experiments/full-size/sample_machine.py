"""Prints a JSON line of machine, process and node counters every 2 s.

Usage: sample_machine.py PID_FILE DATA_DIRECTORY TLS_DIRECTORY HTTP_ADDRESS
"""
import http.client
import json
import os
import re
import ssl
import sys
import time
from typing import Any

INTERVAL_SECONDS = 2
SKIPPED_METRICS = re.compile(r"_bucket|_admission_|_grpc_|^#|^go_(?!gc_cycles|memstats_heap_inuse|goroutines)|^process_|^promhttp_")
pid_file, data_directory, tls_directory, http_address = sys.argv[1:]
tls_context = ssl.create_default_context(cafile=f"{tls_directory}/ca.pem")
tls_context.load_cert_chain(f"{tls_directory}/administrator-bench.pem", f"{tls_directory}/administrator-bench-key.pem")


def read_file(path: str) -> str:
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def read_machine_counters() -> dict[str, Any]:
    cpu = [int(field) / 100 for field in read_file("/proc/stat").split()[1:9]]
    counters: dict[str, Any] = {"busy_s": sum(cpu[:3]) + sum(cpu[5:7]), "iowait_s": cpu[4], "steal_s": cpu[7]}
    disks = [line.split() for line in read_file("/proc/diskstats").splitlines() if re.search(r" (vd[a-z]|sd[a-z]|nvme\dn\d) ", line)]
    for name, column, factor in (("disk_reads", 3, 1), ("disk_read_bytes", 5, 512), ("disk_read_s", 6, 1e-3), ("disk_writes", 7, 1),
                                 ("disk_write_bytes", 9, 512), ("disk_write_s", 10, 1e-3), ("disk_busy_s", 12, 1e-3)):
        counters[name] = sum(int(disk[column]) for disk in disks) * factor
    for line in read_file("/proc/net/dev").splitlines()[2:]:
        interface, columns = line.split(":")
        if interface.strip() != "lo":
            counters[f"net_{interface.strip()}"] = [int(columns.split()[column]) for column in (0, 1, 8, 9, 11)]
    for resource in ("cpu", "io", "memory"):
        for total in re.findall(r"some .*total=(\d+)", read_file(f"/proc/pressure/{resource}")):
            counters[f"pressure_{resource}_s"] = int(total) / 1e6
    for name, size in re.findall(r"^(Cached|Dirty|MemFree):\s+(\d+)", read_file("/proc/meminfo"), re.MULTILINE):
        counters[name] = int(size) * 1024
    usage = os.statvfs(data_directory)
    counters["disk_free_bytes"] = usage.f_bavail * usage.f_frsize
    pid = read_file(pid_file).strip() or "absent"
    if fields := read_file(f"/proc/{pid}/stat").rpartition(")")[2].split():
        counters |= {"pid": int(pid), "process_s": (int(fields[11]) + int(fields[12])) / 100, "major_faults": int(fields[9])}
        for name, size in re.findall(r"^(RssAnon):\s+(\d+)", read_file(f"/proc/{pid}/status"), re.MULTILINE):
            counters[name] = int(size) * 1024
    return counters


def fetch_resource(connection: http.client.HTTPSConnection, path: str) -> str:
    connection.request("GET", path)
    return connection.getresponse().read().decode()


connection = http.client.HTTPSConnection(http_address, context=tls_context, timeout=0.8)
previous_metrics: dict[str, float] = {}
while True:
    time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
    sample: dict[str, Any] = {"time": round(time.time(), 3)} | read_machine_counters()
    try:
        sample["status"] = json.loads(fetch_resource(connection, "/v1/status"))
        lines = (line.rpartition(" ") for line in fetch_resource(connection, "/metrics").splitlines() if not SKIPPED_METRICS.search(line))
        metrics = {name.removeprefix("tidemark_").replace('"', ""): float(value) for name, _, value in lines}
        sample["changed_metrics"] = {name: value for name, value in metrics.items() if previous_metrics.get(name) != value}
        previous_metrics = metrics
    except (OSError, ValueError, http.client.HTTPException):
        connection.close()
    print(json.dumps(sample, separators=(",", ":")), flush=True)
