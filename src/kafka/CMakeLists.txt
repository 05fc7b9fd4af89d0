vrlog_add_library(kafka vrlog_partition vrlog_vsr vrlog_io OpenSSL::Crypto)
