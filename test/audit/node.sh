#!/bin/bash
# Performs one action of schedule.txt on this machine; see README.md for the environment.
set -euo pipefail

voter_names=(us-east-1 us-east-2 us-west-1 us-west-2 eu-west-1)
read -ra voter_hosts <<<"${VOTER_HOSTS:?}"
seeds=$(printf '%s:7460,' "${voter_hosts[@]}")
seeds=${seeds%,}
listen_host=${LISTEN_HOST:-0.0.0.0}
common_flags=(--insecure --fault-control "$WORK_DIRECTORY/faults.json")

write_voter_configuration() {
	cat <<END
cluster = "audit"
name = "$NAME"
data_dir = "$DATA_DIRECTORY/node"
listen = "$listen_host:7460"
http_listen = "$listen_host:7461"
preferred_writer_region = "us-east"
END
	for index in "${!voter_names[@]}"; do
		printf '[[voters]]\nname = "%s"\nregion = "%s"\naddress = "%s:7460"\n' \
			"${voter_names[index]}" "${voter_names[index]%-*}" "${voter_hosts[index]}"
	done
}

# start_process ID ARGUMENT...
start_process() {
	local id=$1
	shift
	"$TIDEMARK" "$@" "${common_flags[@]}" </dev/null >>"$LOG_DIRECTORY/$id.log" 2>&1 &
	echo $! >"$WORK_DIRECTORY/$id.pid"
}

# start_replica ID PORT FLAG...
start_replica() {
	start_process "$1" replica --name "$NAME-$1" --data-dir "$DATA_DIRECTORY/$1" --region "$REGION" --join "$seeds" \
		--listen "$listen_host:$2" --advertise "$HOST:$2" "${@:3}"
}

is_running() { grep -qsaF "$WORK_DIRECTORY/faults.json" "/proc/$(cat "$WORK_DIRECTORY/$1.pid" 2>/dev/null)/cmdline"; }

# stop_process ID SIGNAL
stop_process() {
	is_running "$1" || return 0
	local pid
	pid=$(cat "$WORK_DIRECTORY/$1.pid")
	kill "-$2" "$pid"
	# The ports stay bound until the last thread has exited.
	while grep -qsP '^(State:\t[^Z]|Threads:\t(?!1$))' "/proc/$pid/status"; do sleep 0.05; done
}

is_voter() { [[ " ${voter_names[*]} " == *" $NAME "* ]]; }

start_nodes() {
	if is_voter; then
		start_process node voter --config "$WORK_DIRECTORY/voter.toml"
	else
		start_replica node 7460 --http-listen "$listen_host:7461"
		is_running joiner || start_replica joiner 7470
		is_running third || start_replica third 7480
	fi
}

for action; do
	case $action in
	init)
		mkdir -p "$WORK_DIRECTORY" "$LOG_DIRECTORY"
		echo '{}' >"$WORK_DIRECTORY/faults.json"
		if is_voter; then
			write_voter_configuration >"$WORK_DIRECTORY/voter.toml"
			"$TIDEMARK" init --rollback-tolerance=0 --config "$WORK_DIRECTORY/voter.toml"
		fi
		;;
	start) start_nodes ;;
	stop) stop_process node TERM ;;
	kill) stop_process node KILL ;;
	wipe) rm -rf "$DATA_DIRECTORY/node" ;;
	copy-disk) cp -a "$DATA_DIRECTORY/node" "$WORK_DIRECTORY/old-disk" ;;
	restore-disk) mv "$WORK_DIRECTORY/old-disk" "$DATA_DIRECTORY/node" ;;
	join) stop_process joiner KILL && rm -rf "$DATA_DIRECTORY/joiner" && start_replica joiner 7470 ;;
	become-writer) "$TIDEMARK" admin handover "$NAME" --endpoint "$HOST:7460" --timeout 3s ;;
	fail-sync) curl -fsS -X PUT -H 'Content-Type: application/json' "http://$HOST:7461/faults/fail-sync" ;;
	clock+5) date -s '+5 seconds' ;;
	clock-5) date -s '-5 seconds' ;;
	*) echo "unknown action: $action" >&2 && exit 2 ;;
	esac
done
