#!/usr/bin/env bash
# Controls one process of a long-lived cluster on separate machines.
#
#   control-node.sh DIRECTORY HOST DATA_DIRECTORY OUTPUT_DIRECTORY ACTION [ARGUMENT...]
#
# DIRECTORY has tidemark, tidemark-bench and a file `layout` with one line
# "HOST ADDRESS PORT REGION ROLE NAME" for each process. ROLE is voter, replica, joiner or generator.
#
#   prepare                  writes certificates, permissions and cluster.json to DIRECTORY, before it is copied
#   init, start, wipe        formats a voter; starts the node; deletes its data
#   join-repeatedly          starts an empty replica, and replaces it once it is complete
#   signal SIGNAL            signals the node or the generator
#   wait SECONDS             waits for the exit of the node or the generator
#   sample                   starts sample_machine.py
#   phase LABEL [FLAG...]    starts the scenario edits-phase; see internal/testing/bench/scenario_phase.go for its variables
#   tidemark ARGUMENT...     runs the CLI against the node
#   get PATH                 prints an HTTP resource of the node
#
# PROGRAM names another build in DIRECTORY for start. HISTORY_BYTES is the value of a voter's history.bytes.
# shellcheck disable=SC2016 # The arguments of join_lines are awk expressions.
set -euo pipefail
directory=$(realpath "$1") host=$2 data_directory=$3 output_directory=$4 action=$5 tools=$(dirname "$(realpath "$0")")
shift 5
tls=$directory/tls layout=$directory/layout
read -r _ address port region role name < <(grep "^$host " "$layout")
pid_file=$data_directory/$name.pid config=$data_directory/$name.toml
export TIDEMARK_TLS_CA=$tls/ca.pem TIDEMARK_TLS_CERT=$tls/administrator-bench.pem TIDEMARK_TLS_KEY=$tls/administrator-bench-key.pem
mkdir -p "$data_directory" "$output_directory"

# join_lines CONDITION FORMAT prints an awk expression for each matching line of the layout, separated by commas.
join_lines() { awk "$1 { print $2 }" "$layout" | paste -sd,; }

write_config() {
	cat >"$config" <<-END
		cluster = 'bench'
		name = '$name'
		data_dir = '$data_directory/$name'
		listen = '${LISTEN_ADDRESS:-0.0.0.0}:$port'
		http_listen = '${LISTEN_ADDRESS:-0.0.0.0}:$((port + 1))'
		preferred_writer_region = 'us-east'
		permissions_file = '$directory/permissions.toml'
		voters = [$(join_lines '$5 == "voter"' '"{name=\"" $6 "\",region=\"" $4 "\",address=\"" $2 ":" $3 "\"}"')]
		tls = {ca_file = '$tls/ca.pem', cert_file = '$tls/voter-$name.pem', key_file = '$tls/voter-$name-key.pem'}
		history = {bytes = ${HISTORY_BYTES:-3000000000}}
	END
}

# start_process LOG_FILE COMMAND... records the command's PID, and appends its exit status to LOG_FILE.
start_process() {
	(
		echo "started $EPOCHREALTIME"
		"${@:2}" &
		echo $! >"$pid_file"
		wait $! && status=0 || status=$?
		echo "exited $EPOCHREALTIME status $status"
	) >>"$1" 2>&1 </dev/null &
}

case $action in
prepare)
	printf '[[grants]]\nreplica = "*"\nread = [""]\nwrite = [""]\n' >"$directory/permissions.toml"
	echo "{\"nodes\":[$(join_lines '$5 != "generator"' \
		'"{\"name\":\"" $6 "\",\"region\":\"" $4 "\",\"role\":\"" $5 "\",\"address\":\"" $2 ":" $3 "\",\"http_address\":\"" $2 ":" $3 + 1 "\"}"')]}" >"$directory/cluster.json"
	"$directory/tidemark" certs "$tls" --voter "$(join_lines '$5 == "voter"' '$6')" --replica "$(join_lines '$5 ~ /replica|joiner/' '$6')" \
		--administrator "bench,$(join_lines '$5 == "replica"' '$4')" --host "$(join_lines '!seen[$2]++' '$2')"
	;;
init) write_config && "$directory/tidemark" init --config "$config" ;;
start)
	if [[ $role == voter ]]; then
		write_config
		start_process "$output_directory/$name.log" "$directory/${PROGRAM:-tidemark}" voter --config "$config" "$@"
	else
		start_process "$output_directory/$name.log" "$directory/${PROGRAM:-tidemark}" replica --cluster bench --name "$name" --region "$region" \
			--data-dir "$data_directory/$name" --advertise "$address:$port" --join "$(join_lines '$5 == "voter"' '$2 ":" $3')" \
			--listen "${LISTEN_ADDRESS:-0.0.0.0}:$port" --http-listen "${LISTEN_ADDRESS:-0.0.0.0}:$((port + 1))" \
			--tls-ca "$tls/ca.pem" --tls-cert "$tls/replica-$name.pem" --tls-key "$tls/replica-$name-key.pem" "$@"
	fi
	;;
join-repeatedly) # Until the file stop-joins exists in DATA_DIRECTORY.
	rm -f "$data_directory/stop-joins"
	run_action() { "$0" "$directory" "$host" "$data_directory" "$output_directory" "$@"; }
	until [[ -e $data_directory/stop-joins ]]; do
		run_action start
		until [[ -e $data_directory/stop-joins ]] || run_action get /v1/status 2>/dev/null | grep -q '"phase": *"complete"'; do sleep 1; done
		[[ -e $data_directory/stop-joins ]] || sleep 7
		run_action signal TERM
		run_action wait 30 || run_action signal KILL
		run_action wipe
	done
	;;
wipe) rm -rf "${data_directory:?}/$name" ;;
wait) timeout "$1" tail --pid "$(<"$pid_file")" -s 0.2 -f /dev/null ;;
signal) kill "-$1" "$(<"$pid_file")" ;;
sample)
	python3 "$tools/sample_machine.py" "$pid_file" "$data_directory" "$tls" "$address:$((port + 1))" >>"$output_directory/$name.samples" 2>"$output_directory/sampler.log" </dev/null &
	echo $! >"$data_directory/$name-sampler.pid"
	;;
phase)
	LEDGER_FILE=$data_directory/$name.ledger TIMELINE_FILE=$output_directory/$1-$name.timeline \
		start_process "$output_directory/$1-$name.log" "$directory/tidemark-bench" edits-phase --cluster "$directory/cluster.json" \
		--seed "${name##*-}00${name##*-}" --dir "$data_directory" --settle-timeout 0 --watch-sample --tls-region-certs "$tls" \
		--tls-ca "$TIDEMARK_TLS_CA" --tls-cert "$TIDEMARK_TLS_CERT" --tls-key "$TIDEMARK_TLS_KEY" "${@:2}"
	;;
tidemark) TIDEMARK_ENDPOINT=$address:$port exec "$directory/tidemark" "$@" ;;
get) exec curl -sS --noproxy '*' --cacert "$TIDEMARK_TLS_CA" --cert "$TIDEMARK_TLS_CERT" --key "$TIDEMARK_TLS_KEY" "https://$address:$((port + 1))$1" ;;
*) echo "unknown ACTION $action; see the head of $0" >&2 && exit 2 ;;
esac
