vrlog_add_library(control vrlog_vsr vrlog_net)
# GCC 12 reports the payload of an empty std::optional as uninitialized when it is moved.
target_compile_options(vrlog_control PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
