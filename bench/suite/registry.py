"""The cases by name. Their docstrings appear in --help."""

from collections.abc import Callable
from dataclasses import dataclass

from suite import (active_partitions, balance_cases, cases, command_cases, compaction_cases,
                   compression_cases, connections, dense_nodes, dense_topic, deployment_cases,
                   disruption_cases, fairness_cases, lookup_cases, mirror_cases, partition_rolls,
                   pod_roll, release_cases, request_cases, slow_nodes, state_cases, stock_clients,
                   stock_faults, storage_cases, transaction_cases, view_cases)
from suite.cluster import System, VrlogCluster
from suite.experiment import Experiment
from suite.kafka_cluster import KafkaCluster


@dataclass(frozen=True)
class Case:
    function: Callable[[Experiment], None]
    includes_peers: bool = False
    # It needs the Kafka protocol, but no command or setting of vrlog.
    includes_kafka: bool = False

    def accepts_system(self, system: System) -> bool:
        return (system.cluster_class is VrlogCluster or self.includes_peers
                or (system.cluster_class is KafkaCluster and self.includes_kafka))

    @property
    def description(self) -> str:
        return self.function.__doc__ or ""


# The cases that include peers are the default.
CASES = {
    "latency": Case(cases.measure_latency, includes_peers=True),
    "single": Case(request_cases.measure_single_records, includes_peers=True),
    "batched": Case(cases.measure_batches, includes_peers=True),
    "capacity": Case(request_cases.measure_capacity),
    "one-partition": Case(request_cases.measure_one_partition),
    "four-cores": Case(request_cases.measure_four_cores),
    "all-cores": Case(request_cases.measure_all_cores),
    "fan-out": Case(cases.measure_fan_out, includes_kafka=True),
    "security": Case(deployment_cases.measure_security),
    "five-replicas": Case(deployment_cases.measure_five_replicas),
    "megabyte-records": Case(deployment_cases.measure_megabyte_records),
    "client-latency": Case(deployment_cases.measure_client_latency),
    "core-counts": Case(cases.measure_core_counts, includes_kafka=True),
    "shards": Case(cases.measure_shards),
    "replay": Case(cases.measure_replay, includes_kafka=True),
    "rebuild": Case(cases.measure_rebuild),
    "burst": Case(cases.measure_burst, includes_kafka=True),
    "overload": Case(cases.measure_overload),
    "memory": Case(cases.measure_memory),
    "idle": Case(dense_nodes.measure_idle_nodes),
    "connections": Case(connections.measure_connections),
    "stalled": Case(connections.measure_stalled_consumers),
    "reconnection": Case(fairness_cases.measure_reconnection),
    "large-records": Case(fairness_cases.measure_large_records),
    "decompression": Case(fairness_cases.measure_compressed_batches),
    "consumer-drain": Case(fairness_cases.measure_drain_with_consumers),
    "space": Case(cases.measure_disk_space),
    "compression": Case(compression_cases.measure_compression),
    "compressed-batches": Case(compression_cases.measure_compressed_batches),
    "compressed-rebuild": Case(compression_cases.measure_compressed_rebuild),
    "compaction": Case(compaction_cases.measure_throughput),
    "compaction-keys": Case(compaction_cases.measure_key_counts),
    "compaction-space": Case(compaction_cases.measure_space),
    "compaction-roll": Case(compaction_cases.measure_interference),
    "sizes": Case(cases.measure_record_sizes, includes_kafka=True),
    "partitions": Case(cases.measure_partition_counts),
    "active-partitions": Case(active_partitions.measure_active_partitions),
    "roll": Case(disruption_cases.measure_roll),
    "concurrent-roll": Case(disruption_cases.measure_concurrent_roll),
    "partition-roll": Case(partition_rolls.measure_partition_rolls),
    "uneven-roll": Case(dense_nodes.measure_small_disruptions),
    "dense-roll": Case(dense_nodes.measure_large_disruptions),
    "dense-topic": Case(dense_topic.measure_steady_load),
    "dense-native": Case(dense_topic.use_native_client(dense_topic.measure_steady_load)),
    "dense-topic-mock": Case(dense_topic.measure_mock_brokers),
    "dense-topic-upgrade": Case(dense_topic.measure_upgrades),
    "dense-native-upgrade": Case(dense_topic.use_native_client(dense_topic.measure_upgrades)),
    "dense-topic-restart": Case(dense_topic.measure_restarts),
    "dense-native-restart": Case(dense_topic.use_native_client(dense_topic.measure_restarts)),
    "dense-topic-mixed": Case(dense_topic.measure_mixed_events),
    "dense-native-mixed": Case(dense_topic.use_native_client(dense_topic.measure_mixed_events)),
    "wide-capacity": Case(dense_nodes.measure_wide_capacity),
    "client-share": Case(dense_nodes.measure_client_share),
    "format-change": Case(release_cases.measure_format_changes),
    "producers": Case(state_cases.measure_producers),
    "dense-producers": Case(state_cases.measure_dense_producers),
    "mixed-producers": Case(state_cases.measure_mixed_producers),
    "state-writes": Case(state_cases.measure_state_writes),
    "groups": Case(state_cases.measure_groups),
    "mixed-groups": Case(state_cases.measure_mixed_groups),
    "sigterm": Case(disruption_cases.measure_sigterm),
    "sigkill": Case(disruption_cases.measure_sigkill),
    "pause": Case(disruption_cases.measure_pause),
    "client-roll": Case(stock_clients.measure_client_roll),
    "pod-roll": Case(pod_roll.measure_pod_roll),
    "slot": Case(view_cases.measure_slot),
    "rebalance": Case(disruption_cases.measure_rebalance),
    "auto-balance": Case(balance_cases.measure_automatic_balance),
    "backup-loss": Case(disruption_cases.measure_backup_loss),
    "rack-loss": Case(disruption_cases.measure_rack_loss),
    "new-view": Case(view_cases.measure_new_view),
    "silent-failure": Case(view_cases.measure_silent_failures),
    "power-off": Case(stock_faults.measure_power_off),
    "freeze": Case(stock_faults.measure_freeze),
    "rack-isolation": Case(stock_faults.measure_rack_isolation),
    "client-timeouts": Case(stock_faults.measure_client_timeouts),
    "site-power-loss": Case(stock_faults.measure_site_power_loss),
    "limited-link": Case(slow_nodes.measure_limited_link),
    "delayed-rack": Case(slow_nodes.measure_delayed_rack),
    "packet-loss": Case(slow_nodes.measure_packet_loss),
    "limited-disk": Case(slow_nodes.measure_limited_disk),
    "limited-cpu": Case(slow_nodes.measure_limited_processor),
    "drain": Case(stock_faults.measure_drain),
    "stability": Case(view_cases.measure_stability),
    "slow-disk": Case(storage_cases.measure_slow_disk),
    "boot": Case(storage_cases.measure_boot),
    "segments": Case(storage_cases.measure_segments),
    "seek": Case(lookup_cases.measure_seek),
    "read-bandwidth": Case(storage_cases.measure_read_bandwidth),
    "deletion": Case(storage_cases.measure_deletion),
    "catch-up": Case(storage_cases.measure_catch_up),
    "metadata": Case(lookup_cases.measure_metadata),
    "transactions": Case(transaction_cases.measure_transactions),
    "transactions-roll": Case(transaction_cases.measure_roll),
    "mirror": Case(mirror_cases.measure_mirror_throughput),
    "mirror-lag": Case(mirror_cases.measure_mirror_lag),
    "commands": Case(command_cases.measure_commands),
}
