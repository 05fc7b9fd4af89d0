vrlog_add_library(control_model vrlog_control GTest::gmock)
