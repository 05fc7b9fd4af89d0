vrlog_add_unit_test(cli vrlog_cli)
