# Each *_fuzzer.cpp is a libFuzzer executable. Without VRLOG_FUZZERS it is only compiled, so that
# every build and the linter cover it.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
file(GLOB library_lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/CMakeLists.txt
     ${PROJECT_SOURCE_DIR}/bench/CMakeLists.txt)
set(fuzzer_libraries vrlog_environment)
foreach(library_list IN LISTS library_lists)
  cmake_path(GET library_list PARENT_PATH library_directory)
  cmake_path(GET library_directory FILENAME library_name)
  list(APPEND fuzzer_libraries $<TARGET_NAME_IF_EXISTS:vrlog_${library_name}>)
endforeach()

add_custom_target(fuzzers)
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM fuzzer)
  if(VRLOG_FUZZERS)
    add_executable(${fuzzer} ${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${fuzzer} OBJECT ${source})
  endif()
  target_link_libraries(${fuzzer} PRIVATE ${fuzzer_libraries})
  add_dependencies(fuzzers ${fuzzer})
endforeach()
