#!/bin/bash
# Usage: count_jobs.sh CORES_PER_JOB MEBIBYTES_PER_JOB
# Prints how many jobs fit in the available cores and memory, including cgroup limits.
set -euo pipefail

core_count=$(nproc)
memory_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
  core_count=$((quota / period < core_count ? quota / period : core_count))
fi
if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
  memory_mib=$((limit >> 20 < memory_mib ? limit >> 20 : memory_mib))
fi
job_count=$((core_count / $1 < memory_mib / $2 ? core_count / $1 : memory_mib / $2))
echo $((job_count > 1 ? job_count : 1))
