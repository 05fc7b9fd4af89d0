vrlog_add_library(bench vrlog_kafka vrlog_partition vrlog_node)

add_executable(vrlog-bench main.cpp)
target_link_libraries(vrlog-bench PRIVATE vrlog_bench)

# A separate executable, so that vrlog-bench runs on machines without librdkafka.
add_executable(vrlog-bench-rdkafka rdkafka/main.cpp)
target_link_libraries(vrlog-bench-rdkafka PRIVATE vrlog_bench rdkafka)
