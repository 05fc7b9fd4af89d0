vrlog_add_library(control vrlog_vsr vrlog_net)
