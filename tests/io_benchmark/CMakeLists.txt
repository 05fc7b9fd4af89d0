file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(io_benchmark EXCLUDE_FROM_ALL ${sources})
target_link_libraries(io_benchmark PRIVATE vrlog_io benchmark_main benchmark)
