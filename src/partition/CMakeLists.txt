vrlog_add_library(partition vrlog_vsr vrlog_storage third_party::compression)
