vrlog_add_library(vsr vrlog_format)
