vrlog_add_library(node vrlog_kafka vrlog_control vrlog_partition vrlog_vsr vrlog_net vrlog_storage)
set_source_files_properties(process/build_info.cpp PROPERTIES
                            COMPILE_DEFINITIONS VRLOG_VERSION="${PROJECT_VERSION}")
target_link_options(vrlog_node INTERFACE LINKER:--build-id)
file(GLOB status_page_files admin/page/*)
vrlog_embed_files(vrlog_node ${status_page_files})

# src/replica still includes headers of this library, so the two are compiled together.
file(GLOB_RECURSE replica_sources CONFIGURE_DEPENDS ../replica/*.cpp)
target_sources(vrlog_node PRIVATE ${replica_sources})
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/src/replica ${PROJECT_BINARY_DIR}/include/node/replica SYMBOLIC)
