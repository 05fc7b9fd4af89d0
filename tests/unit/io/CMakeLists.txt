vrlog_add_unit_test(io vrlog_io)
