#!/bin/bash
# Runs scripts/run-on-machines on one machine, with a network namespace of limited bandwidth for each machine of one region. It needs root.
# Usage: limited-machines.sh TIDEMARK TIDEMARK_BENCH DIRECTORY MBIT ROLE COUNT PER_MACHINE "SCENARIO SETUP MEASURED DRAIN [FLAG...]"
# Region c has two relays with a machine each, and COUNT processes of ROLE, which is replica or joiner. MBIT limits each direction of their machines.
set -eu
[[ ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --net --mount "$0" "$@"
runner=$(realpath "$(dirname "$0")/../../scripts/run-on-machines") directory=$(realpath -m "$3") mbit=$4 role=$5 count=$6 per_machine=$7 run=$8
mkdir "$directory"
cp "$1" "$directory/tidemark"
cp "$2" "$directory/tidemark-bench"
cd "$directory"
echo '{"regions": ["a", "b", "c"], "voters": ["a", "b", "c"], "preferred_writer_region": "a", "round_trip_ms": {"a": {"b": 1, "c": 1}, "b": {"c": 1}}}' >topology.json
{
	printf '10.1.0.1 %s\n' 'a voter' 'b voter' 'c voter' 'a replica' 'b replica' 'a generator'
	printf '10.1.0.%d c replica\n' 2 3
	for ((index = 0; index < count; index++)); do echo "10.1.0.$((4 + index / per_machine)) c $role"; done
} >layout
"$runner" prepare . >/dev/null
mkdir data
mount -t tmpfs tmpfs data
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
# This namespace is a router. With a bridge, the pairs of hosts would overflow the kernel's neighbor table.
ip link set lo up
ip address add 10.1.0.254/32 dev lo
echo 1 >/proc/sys/net/ipv4/ip_forward
hosts=$(cut -d' ' -f1 layout | uniq)
for host in $hosts; do
	name=host${host##*.}
	ip netns add "$name"
	ip link add name "$name" up type veth peer name eth0 netns "$name"
	printf '%s\n' 'link set lo up' 'link set eth0 up' "address add $host/32 dev eth0" 'route add default via 10.1.0.254 dev eth0 onlink' | ip -n "$name" -batch -
	ip route add "$host/32" dev "$name"
	[[ $host != 10.1.0.1 ]] || continue
	limit=(root tbf rate "${mbit}mbit" burst 128kb latency 20ms)
	tc qdisc add dev "$name" "${limit[@]}"
	tc -n "$name" qdisc add dev eth0 "${limit[@]}"
done
start=$((EPOCHSECONDS + 2))
for host in $hosts; do
	setsid --wait ip netns exec "host${host##*.}" "$runner" run . "$host" "data/$host" logs $start "tidemark $run --topology=$directory/topology.json" &
done
read -r _ setup_seconds measured_seconds _ <<<"$run"
sleep $((setup_seconds + 2))
# list_sent_bytes prints the bytes that each relay has sent.
list_sent_bytes() { for name in host2 host3; do tc -n $name -s qdisc show dev eth0 | grep -oP 'Sent \K[0-9]+'; done; }
count_moves() { cat logs/*-c-"$role"-*.log 2>/dev/null | grep -c 'following an upstream' || true; }
bytes_before=($(list_sent_bytes)) moves_before=$(count_moves)
urls=$(awk '$2 == "c" && $3 == "replica" { print "https://" $1 ":" 7399 + 2 * NR "/metrics" }' layout)
for ((end = EPOCHSECONDS + measured_seconds; EPOCHSECONDS < end; )); do
	ip netns exec host1 curl --silent --no-progress-meter --parallel --compressed --max-time 3 --cacert tls/ca.pem --cert tls/administrator-bench.pem --key tls/administrator-bench-key.pem $urls |
		grep -aoP '^tidemark_replication_lag_seconds \K.*' || true
	sleep 2
done | sort -g >lags
bytes_after=($(list_sent_bytes)) moves_after=$(count_moves)
wait
echo "parent changes: $((moves_after - moves_before)); sent by the relays, MB/s: $(for index in 0 1; do awk "BEGIN { printf \"%.1f \", (${bytes_after[index]} - ${bytes_before[index]}) / 1e6 / $measured_seconds }"; done)"
awk '{ lags[NR] = $1 } END { printf "lag in %d samples, s: median %.2f, p90 %.2f, max %.2f\n", NR, lags[int(NR / 2)], lags[int(NR * 0.9)], lags[NR] }' lags
[[ $role == joiner ]] || exit 0
# print_times MESSAGE prints the seconds from a joiner's start to MESSAGE: alone, and the octiles of the crowd. 99 means never.
print_times() {
	for log in logs/*-c-joiner-*.log; do
		awk -v message="$1" '/^time=/ { split(substr($1, 17, 12), part, ":"); time = part[1] * 3600 + part[2] * 60 + part[3]; if (!start) start = time; if (!seen && index($0, message)) seen = time }
			END { printf "%d %.1f\n", (FILENAME !~ /joiner-1.log/), seen ? seen - start : 99 }' "$log"
	done | sort -k1,1n -k2,2g | awk -v message="$1" '{ times[NR] = $2 } END { printf "%s, s: alone %s; crowd", message, times[1]; for (i = 0; i <= 8; i++) printf " %s", times[2 + int(i * (NR - 2) / 8)]; print "" }'
}
for message in 'following an upstream' 'installed the index' 'copying values' 'copied values'; do print_times "$message"; done
