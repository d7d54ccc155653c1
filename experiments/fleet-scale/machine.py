#!/usr/bin/env python3
"""Runs one machine's share of a large fleet with TLS. See README.md in this directory."""

import argparse
import json
import os
import pathlib
import shutil
import signal
import subprocess
import time
import typing

FIRST_PORT = 11000
PORTS_PER_LINE = 200

# Arguments are the words of a command line.
Arguments = list[str | pathlib.Path]


class Line(typing.NamedTuple):
    host: str
    region: str
    role: str
    # host_index is the number of earlier lines with the same host, and number counts those with the same region and role from 1.
    host_index: int
    number: int


def read_layout(path: pathlib.Path) -> list[Line]:
    lines: list[Line] = []
    for host, region, role in (text.split() for text in path.read_text().splitlines()):
        host_index = sum(line.host == host for line in lines)
        number = 1 + sum((line.region, line.role) == (region, role) for line in lines)
        lines.append(Line(host, region, role, host_index, number))
    return lines


def get_name(line: Line) -> str:
    return f"{line.region}-{line.role}-{line.number}"


def get_port(line: Line, process_index: int = 0) -> int:
    """Returns the gRPC port. The HTTP port follows it."""
    return FIRST_PORT + PORTS_PER_LINE * line.host_index + 2 * process_index


def get_address(line: Line, process_index: int = 0) -> str:
    return f"{line.host}:{get_port(line, process_index)}"


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory = options.directory.resolve()
        self.program = self.directory / options.program
        self.layout = read_layout(self.directory / "layout")
        self.voters = self.list_lines("voter")

    def list_lines(self, role: str) -> list[Line]:
        return [line for line in self.layout if line.role == role]

    def list_own_lines(self, role: str) -> list[Line]:
        return [line for line in self.list_lines(role) if line.host == self.options.host]

    def get_tls_flags(self, role: str) -> Arguments:
        tls = self.directory / "tls"
        return ["--tls-ca", tls / "ca.pem", "--tls-cert", tls / f"{role}-bench.pem", "--tls-key", tls / f"{role}-bench-key.pem"]

    def read_pids(self) -> dict[str, int]:
        return {path.stem: int(path.read_text()) for path in self.options.data.glob("*.pid")}

    def start_process(self, name: str, arguments: Arguments) -> None:
        with open(self.options.data / f"{name}.log", "a") as log:
            process = subprocess.Popen([self.program, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.options.data / f"{name}.pid").write_text(str(process.pid))

    def signal_process(self, name: str, signal_number: int) -> None:
        path = self.options.data / f"{name}.pid"
        try:
            os.kill(int(path.read_text()), signal_number)
        except ProcessLookupError:
            print(f"{name} has already exited")
        path.unlink()

    def start_voter(self, line: Line) -> None:
        name, tls, port = get_name(line), self.directory / "tls", get_port(line)
        slots = ",".join(f"{{name='{get_name(voter)}',region='{voter.region}',address='{get_address(voter)}'}}" for voter in self.voters)
        config = self.options.data / f"{name}.toml"
        config.write_text(f"""cluster = 'bench'
name = '{name}'
data_dir = '{self.options.data / name}'
listen = '0.0.0.0:{port}'
http_listen = '0.0.0.0:{port + 1}'
preferred_writer_region = '{self.voters[0].region}'
permissions_file = '{self.directory}/permissions.toml'
voters = [{slots}]
tls = {{ca_file = '{tls}/ca.pem', cert_file = '{tls}/voter-{name}.pem', key_file = '{tls}/voter-{name}-key.pem'}}
""")
        subprocess.run([self.program, "init", "--rollback-tolerance=0", "--config", config], check=True, stdout=subprocess.DEVNULL)
        self.start_process(name, ["voter", "--config", config])

    def start_replica(self, name: str, line: Line, process_index: int = 0) -> None:
        port = get_port(line, process_index)
        shutil.rmtree(self.options.data / name, ignore_errors=True)
        self.start_process(name, [
            "replica", "--name", name, "--region", line.region, "--data-dir", self.options.data / name, "--cluster", "bench",
            "--listen", f"0.0.0.0:{port}", "--http-listen", f"0.0.0.0:{port + 1}", "--advertise", get_address(line, process_index),
            "--join", ",".join(map(get_address, self.voters)), "--permissions-file", self.directory / "permissions.toml",
            *self.get_tls_flags("replica"),
        ])

    def prepare_certificates(self) -> None:
        (self.directory / "permissions.toml").write_text('[[grants]]\nreplica = "*"\nread = [""]\nwrite = [""]\n')
        hosts = ",".join(sorted({line.host for line in self.layout}))
        subprocess.run([
            self.program, "certs", self.directory / "tls", "--voter", ",".join(map(get_name, self.voters)),
            "--replica", "bench", "--administrator", "bench", "--host", hosts,
        ], check=True)

    def start_cluster(self) -> None:
        self.options.data.mkdir(parents=True, exist_ok=True)
        for line in self.list_own_lines("voter"):
            self.start_voter(line)
        for line in self.list_own_lines("relay"):
            self.start_replica(get_name(line), line)

    def scale_fleet(self) -> None:
        """Starts or stops replicas at even intervals, until each selected line has --count."""
        running, changes = self.read_pids(), []
        for line in self.list_own_lines("fleet"):
            for process_index in range(PORTS_PER_LINE // 2):
                name = f"{get_name(line)}-{process_index}"
                if self.options.region in (None, line.region) and (name in running) != (process_index < self.options.count):
                    changes.append((process_index, line, name))
        for process_index, line, name in sorted(changes):
            if name in running:
                self.signal_process(name, signal.SIGTERM)
            else:
                self.start_replica(name, line, process_index)
            time.sleep(self.options.seconds / len(changes))

    def kill_cluster(self) -> None:
        for name in self.read_pids():
            self.signal_process(name, signal.SIGKILL)
        shutil.rmtree(self.options.data, ignore_errors=True)

    def sample_usage(self) -> tuple[list[int], dict[str, tuple[float, float]]]:
        """Returns the machine's CPU ticks by state, and each process's CPU seconds and context switches."""
        processes: dict[str, tuple[float, float]] = {}
        for name, pid in self.read_pids().items():
            threads = [path.read_text().split() for path in pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat")]
            processes[name] = (sum(int(thread[0]) for thread in threads) / 1e9, sum(int(thread[2]) for thread in threads))
        return [int(ticks) for ticks in pathlib.Path("/proc/stat").read_text().split()[1:9]], processes

    def print_usage(self) -> None:
        """Prints the machine's idle and stolen time, and the mean cost of a replica of the role fleet."""
        first_ticks, first = self.sample_usage()
        time.sleep(self.options.seconds)
        last_ticks, last = self.sample_usage()
        ticks = [after - before for before, after in zip(first_ticks, last_ticks, strict=True)]
        text = f"idle {100 * ticks[3] / sum(ticks):.0f}% steal {100 * ticks[7] / sum(ticks):.0f}%"
        pids = {name: pid for name, pid in self.read_pids().items() if "-fleet-" in name and name in first and name in last}
        if pids:
            cores, switches = (sum(last[name][column] - first[name][column] for name in pids) / len(pids) / self.options.seconds for column in (0, 1))
            statuses = [pathlib.Path(f"/proc/{pid}/status").read_text() for pid in pids.values()]
            megabytes = sum(int(status.split("RssAnon:")[1].split()[0]) for status in statuses) / len(pids) / 1000
            text += f"; {len(pids)} x {cores:.4f} cores, {switches:.0f} switches/s, {megabytes:.0f} MB"
        print(text)

    def run_benchmark(self) -> None:
        nodes = [
            {"name": get_name(line), "region": line.region, "role": role, "address": get_address(line), "http_address": f"{line.host}:{get_port(line) + 1}"}
            for role, lines in (("voter", self.voters), ("replica", self.list_lines("relay"))) for line in lines
        ]
        manifest = self.options.data / "cluster.json"
        manifest.write_text(json.dumps({"nodes": nodes}))
        program = self.directory / "tidemark-bench"
        os.execv(program, [program, *self.options.arguments, "--cluster", manifest, "--settle-timeout", "0", *self.get_tls_flags("administrator")])


ACTIONS = {
    "prepare": Machine.prepare_certificates, "start": Machine.start_cluster, "scale": Machine.scale_fleet,
    "usage": Machine.print_usage, "bench": Machine.run_benchmark, "kill": Machine.kill_cluster,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=pathlib.Path, required=True, help="holds the layout, the programs and the certificates")
    parser.add_argument("--program", default="tidemark", help="file name of the build to run")
    parser.add_argument("--host", help="this machine's host in the layout")
    parser.add_argument("--data", type=pathlib.Path, help="directory for this machine's data and logs, which kill deletes")
    parser.add_argument("--count", type=int, default=1, help="replicas for each line with the role fleet")
    parser.add_argument("--region", help="the only region to scale")
    parser.add_argument("--seconds", type=float, default=10, help="duration of scale and usage")
    parser.add_argument("action", choices=ACTIONS)
    parser.add_argument("arguments", nargs=argparse.REMAINDER, help="arguments of tidemark-bench")
    parsed = parser.parse_args()
    ACTIONS[parsed.action](Machine(parsed))
