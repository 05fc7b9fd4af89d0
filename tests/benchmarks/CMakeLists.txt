# Each <library>_benchmark.cpp is a micro-benchmark of that library. No test runs them.
file(GLOB benchmark_sources CONFIGURE_DEPENDS *_benchmark.cpp)
foreach(source IN LISTS benchmark_sources)
  cmake_path(GET source STEM benchmark)
  string(REPLACE _benchmark "" library ${benchmark})
  add_executable(${benchmark} ${source})
  target_link_libraries(${benchmark} PRIVATE vrlog_${library})
endforeach()
target_sources(partition_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/bench/load/telemetry.cpp)
