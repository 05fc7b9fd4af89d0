vrlog_add_library(storage vrlog_format vrlog_io third_party::compression)
