vrlog_add_unit_test(admin vrlog_node)
