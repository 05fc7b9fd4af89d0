vrlog_add_library(base Boost::headers Threads::Threads third_party::abseil ${isal_library})

# GCC unrolls the loops of XXH3 only at -O3 (journal/design/append-path.md).
set_source_files_properties(checksum.cpp PROPERTIES COMPILE_OPTIONS -O3)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx2")
endif()
