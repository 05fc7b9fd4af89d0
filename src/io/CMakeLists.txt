vrlog_add_library(io vrlog_base OpenSSL::SSL third_party::uring)
