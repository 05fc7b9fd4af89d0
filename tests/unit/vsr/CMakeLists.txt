# ProbeCoverage needs all tests in one process. Under ASan that would take too long.
if(VRLOG_FUZZERS)
  vrlog_add_unit_test(vsr vrlog_vsr SHARD_COUNT 4)
else()
  vrlog_add_unit_test(vsr vrlog_vsr)
endif()
