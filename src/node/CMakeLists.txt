vrlog_add_library(node vrlog_vsr vrlog_io)
