file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(vrlog-simulator ${sources})
target_link_libraries(vrlog-simulator PRIVATE vrlog_node vrlog_environment)

# It uses every core, and would starve the unit tests that run beside it.
set(simulator nice $<TARGET_FILE:vrlog-simulator>)
add_test(NAME simulation_seeds COMMAND ${simulator} --count $<IF:$<BOOL:${VRLOG_FUZZERS}>,100,2000>)
add_test(NAME simulation_replay COMMAND ${simulator} --count 30 --check-replay)
if(NOT VRLOG_FUZZERS)
  add_test(NAME simulation_small_disks COMMAND ${simulator} --small-disks --count 100)
  add_test(NAME simulation_crash_everywhere
           COMMAND ${simulator} --crash-everywhere --count 300 --reach vsr.log_truncated
                   node.state_transfer_completed vsr.holes_repaired vsr.unknown_head_recovered
                   storage.record_copy_repaired node.records_repaired node.replica_reincarnated
                   storage.checkpoint_log_purged segment.runs_restored)
  # Every fourth seed ends with a finalize, a revert and a rollback.
  add_test(NAME simulation_crash_in_format_change COMMAND ${simulator} --seed 4 --crash-everywhere)
endif()
