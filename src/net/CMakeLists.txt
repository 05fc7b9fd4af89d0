vrlog_add_library(net vrlog_format vrlog_io)
