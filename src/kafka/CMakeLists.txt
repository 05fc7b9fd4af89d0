vrlog_add_library(kafka vrlog_vsr vrlog_io OpenSSL::Crypto)
