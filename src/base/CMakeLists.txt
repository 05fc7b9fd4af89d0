vrlog_add_library(base Boost::headers Threads::Threads third_party::abseil ${isal_library})
target_compile_definitions(vrlog_base PUBLIC FMT_HEADER_ONLY)
