vrlog_add_unit_test(vsr vrlog_vsr SHARD_COUNT 4)
