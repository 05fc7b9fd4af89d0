vrlog_add_library(cli vrlog_node vrlog_kafka vrlog_partition)
vrlog_embed_files(vrlog_cli ${PROJECT_SOURCE_DIR}/releases.toml)

add_executable(vrlog main.cpp)
target_link_libraries(vrlog PRIVATE vrlog_cli)
target_link_options(vrlog PRIVATE -static-libstdc++ -static-libgcc)
