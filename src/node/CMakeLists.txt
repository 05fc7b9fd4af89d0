vrlog_add_library(node vrlog_kafka vrlog_control vrlog_partition vrlog_replica)
set_source_files_properties(process/build_info.cpp PROPERTIES
                            COMPILE_DEFINITIONS VRLOG_VERSION="${PROJECT_VERSION}")
target_link_options(vrlog_node INTERFACE LINKER:--build-id)
file(GLOB status_page_files admin/page/*)
vrlog_embed_files(vrlog_node ${status_page_files})
