vrlog_add_library(format vrlog_base)
