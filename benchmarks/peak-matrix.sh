#!/bin/bash
# Runs three copies of each scenario of peak.py at once, on a machine with 32 cores.
#
#     benchmarks/peak-matrix.sh leases|bytes|faults [OUTPUT_DIRECTORY [BASELINE_SOURCE_DIRECTORY]]
#
# The three workers of a run share one core of their own. The clusters' files are in /dev/shm, because
# one stall of a shared disk would stop all runs. With a baseline, two scenarios also run once on it.
set -eu
output_directory=${2:-build/peak-matrix}
declare -A scenarios
case $1 in
leases)
    common="--fleet-scale 0.3 --time-scale 3 --seconds 730 --fall-seconds 620 --drain-seconds 20"
    scenarios=([1x]="--load-factor 1.4" [2x]="--load-factor 2.8" [4x]="--load-factor 5.6")
    baseline_names="2x 4x"
    ;;
bytes)
    common="--fleet-scale 0.1 --time-scale 4 --seconds 950 --fall-seconds 780 --drain-seconds 20"
    scenarios=([1x]="--size-scale 0.035" [2x]="--size-scale 0.07" [4x]="--size-scale 0.14")
    baseline_names="2x 4x"
    ;;
faults)
    common="--fleet-scale 0.25 --time-scale 3 --seconds 700 --drain-seconds 240"
    scenarios=([none]="" [kill]="--fault kill" [pause]="--fault pause" [partition]="--fault partition")
    baseline_names="none partition"
    ;;
esac

mkdir -p "$output_directory"
core=0
start_run() {
    # shellcheck disable=SC2086
    TMPDIR=/dev/shm taskset -c "$core,$((3 * ${#scenarios[@]} + 2))-31" .venv/bin/python -u benchmarks/peak.py \
        --worker-cores 1 --shards 2 $common ${scenarios[$1]} >"$output_directory/$1-$2.log" 2>&1 &
    core=$((core + 1))
    sleep 1
}
for name in "${!scenarios[@]}"; do
    for index in 1 2 3; do start_run "$name" "$index"; done
done
for name in ${3:+$baseline_names}; do PYTHONPATH=$(realpath "$3") start_run "$name" baseline; done
wait
tail -n 1 "$output_directory"/*.log
