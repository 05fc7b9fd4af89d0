#pragma once

#include "cli/command.h"

namespace vrlog::cli {

// Returns the tree of all commands.
Command make_root_command();

Command make_cert_command();
Command make_cluster_command();
Command make_consume_command();
Command make_delete_records_command();
Command make_dev_command();
Command make_format_command();
Command make_generate_command();
Command make_group_command();
Command make_mirror_command();
Command make_node_command();
Command make_partition_command();
Command make_produce_command();
Command make_quota_command();
Command make_rack_command();
Command make_rebalance_command();
Command make_salvage_command();
Command make_storage_command();
Command make_top_command();
Command make_topic_command();
Command make_transaction_command();
Command make_upgrade_command();
Command make_user_command();

}  // namespace vrlog::cli
