# Third-party libraries. They are static or header-only wherever Debian ships them so, except OpenSSL.
find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(GTest REQUIRED)

# Declares the target third_party::<name>, which links the listed archives in order.
function(vrlog_import_archives name)
  add_library(third_party::${name} INTERFACE IMPORTED GLOBAL)
  foreach(archive IN LISTS ARGN)
    find_library(${archive}_archive NAMES lib${archive}.a REQUIRED)
    target_link_libraries(third_party::${name} INTERFACE ${${archive}_archive})
  endforeach()
endfunction()

vrlog_import_archives(abseil absl_time absl_time_zone
                      absl_raw_hash_set absl_hash absl_city absl_low_level_hash absl_strings
                      absl_strings_internal absl_int128 absl_throw_delegate
                      absl_raw_logging_internal)
find_library(isal_library isal REQUIRED)
vrlog_import_archives(compression zstd lz4 snappy z)
vrlog_import_archives(uring uring)
