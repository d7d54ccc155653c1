#!/bin/bash
# Starts 20 replicas during an import of RECORD_COUNT small records, and counts how often one lost its upstream as trimmed.
# Usage: join-during-import.sh TIDEMARK DIRECTORY RECORD_COUNT [CORES]. CORES, such as 8-9, confines the 20 replicas so that they fall behind.
set -eu
tidemark=$(realpath "$1") directory=$2 record_count=$3 cores=${4:-}
mkdir "$directory"
cd "$directory"
echo '{"regions": ["a", "b", "c"], "voters": ["a", "b", "c"], "preferred_writer_region": "a", "round_trip_ms": {"a": {"b": 20, "c": 20}, "b": {"c": 20}}}' >topology.json
seq "$record_count" | sed 's|.*|{"key": "policy/&", "value": "allow &"}|' >records.jsonl
"$tidemark" dev --topology topology.json >dev.log 2>&1 &
dev_pid=$!
trap 'kill $dev_pid; wait' EXIT
until "$tidemark" put ready yes >/dev/null 2>&1; do sleep 0.2; done
"$tidemark" import records.jsonl --timeout 60s >import.log 2>&1 &
import_pid=$!
until "$tidemark" get policy/1 >/dev/null 2>&1; do sleep 0.1; done
SECONDS=0
"$tidemark" dev add-replica --region b --count 20 >/dev/null &
if [ -n "$cores" ]; then
	until [ "$(pgrep -cP $dev_pid -f -- '--region b ')" -ge 21 ]; do sleep 0.05; done
	for pid in $(pgrep -P $dev_pid -f -- '--region b ' | tail -20); do taskset -acp "$cores" "$pid" >/dev/null; done
fi
wait $import_pid
echo "imported after $SECONDS s"
"$tidemark" fleet wait --timeout 150s | tail -1
echo "confirmed after $SECONDS s"
echo "index copies: $(cat .tidemark/logs/b-replica-*.log | grep -c 'copying the index') for 21 replicas"
echo "upstreams lost as trimmed: $(cat .tidemark/logs/b-replica-*.log | grep -c 'lost the upstream.*trimmed')"
