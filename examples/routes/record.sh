#!/usr/bin/env bash
# Runs the application twice at once, in two private networks: as a traced test run, and as a captured production run.
# It needs root. Usage: record.sh OUTPUT_DIRECTORY [SEED [SECONDS]]
set -euo pipefail

declare -A host_numbers=([office]=1 [front]=2 [core]=3 [data]=4 [east]=5 [west]=6)
declare -A role_hosts=([gateway]=front [timetable]=front [interlocking]=core [store]=data [field-east]=east [field-west]=west [desk]=office)
declare -A request_rates=([test]=50 [production]=120)
declare -A role_pids=()
capture_pids=()

# Gives each host a network namespace on one bridge. Nothing has a route out.
create_network() {
	mount -t tmpfs tmpfs /run
	ip link add name site up type bridge
	for host in "${!host_numbers[@]}"; do
		ip netns add "$host"
		ip link add name "$host" master site up type veth peer name eth0 netns "$host"
		ip -n "$host" address add "198.51.100.${host_numbers[$host]}/24" dev eth0
		ip -n "$host" link set eth0 up
		ip -n "$host" link set lo up
	done
}

start_captures() {
	for host in front core data east west; do
		ip netns exec "$host" tcpdump -Z root -i eth0 -B 32768 --time-stamp-precision nano -w "captures/$host.pcap" tcp 2>"logs/tcpdump-$host.txt" &
		capture_pids+=($!)
		until grep -qs 'listening on' "logs/tcpdump-$host.txt"; do
			kill -0 $!
			sleep 0.05
		done
	done
}

start_role() {
	local role=$1 host=${role_hosts[$1]} trace_flags=()
	[[ $run == production ]] || trace_flags=(-spans "spans/$role.otlp")
	GOMAXPROCS=4 ip netns exec "$host" ./routes -role "$role" -host "$host" -seed "$seed" -rate "${request_rates[$run]}" \
		-log "logs/$run/$role.jsonl" "${trace_flags[@]}" &
	role_pids[$role]=$!
}

# Pauses the interlocking for longer than its timeouts, once in 10 s of production.
wait_with_pauses() {
	for ((second = 0; second < seconds; second++)); do
		sleep 1
		if [[ $run == production ]] && ((second % 10 == 3)); then
			kill -STOP "${role_pids[interlocking]}"
			sleep 0.15
			kill -CONT "${role_pids[interlocking]}"
		fi
	done
}

stop_processes() {
	for pid in "$@"; do
		kill "$pid"
		wait "$pid"
	done
}

record_run() {
	create_network
	[[ $run == test ]] || start_captures
	for role in gateway timetable interlocking store field-east field-west; do
		start_role "$role"
	done
	sleep 1
	start_role desk
	wait_with_pauses
	stop_processes "${role_pids[desk]}"
	unset 'role_pids[desk]'
	sleep 1
	stop_processes "${role_pids[@]}"
	sleep 1.5 # tcpdump receives packets in blocks, up to 1 s late
	stop_processes "${capture_pids[@]}"
}

if [[ ${1-} == --run ]]; then
	run=$2 seed=$3 seconds=$4
	record_run
	exit
fi

script=$(realpath "$0") output=${1:?usage: record.sh OUTPUT_DIRECTORY [SEED [SECONDS]]} seed=${2-1} seconds=${3-30}
mkdir -p "$output"/{captures,spans,logs/{test,production}}
cd "$output"
go build -C "$(dirname "$script")" -buildvcs=false -o "$PWD/routes"
cp "$(dirname "$script")"/{protocol,deployment,structure}.yaml .
# The end of the first process of a PID namespace ends all others, so an error leaves no process behind.
isolate=(unshare --net --mount --pid --fork --kill-child)
"${isolate[@]}" "$script" --run test $((2 * seed)) "$seconds" &
"${isolate[@]}" "$script" --run production $((2 * seed + 1)) "$seconds"
wait $!
rm routes
