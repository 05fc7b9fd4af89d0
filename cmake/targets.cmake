# Declares the library vrlog_<name> from every source file below the current directory.
# The remaining arguments are the libraries that it may include. Each library exports an include
# directory that holds only its own headers, so an include of any other library does not compile.
function(vrlog_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(vrlog_${name} STATIC ${sources})
  set_target_properties(vrlog_${name} PROPERTIES LINKER_LANGUAGE CXX)
  set(include_directory ${PROJECT_BINARY_DIR}/include/${name})
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${name} SYMBOLIC)
  target_include_directories(vrlog_${name} PUBLIC ${include_directory})
  target_link_libraries(vrlog_${name} PUBLIC ${ARGN})
endfunction()

# Declares the GoogleTest executable <name>_test from every source file in the current directory.
# The remaining arguments are its libraries. SHARD_COUNT splits it into that many ctest tests.
function(vrlog_add_unit_test name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" SHARD_COUNT "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${argument_UNPARSED_ARGUMENTS}
                        GTest::gmock GTest::gtest_main rapidcheck)
  if(NOT argument_SHARD_COUNT)
    set(argument_SHARD_COUNT 1)
  endif()
  math(EXPR last_index "${argument_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    set(test_name ${name}_test)
    if(last_index GREATER 0)
      string(APPEND test_name _${index})
    endif()
    add_test(NAME ${test_name} COMMAND ${name}_test)
    set_tests_properties(${test_name} PROPERTIES
      FAIL_REGULAR_EXPRESSION " SKIPPED ;DISABLED TEST"
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${argument_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Makes each text file available to target as a string literal: #include "embedded/<file name>.inc".
function(vrlog_embed_files target)
  foreach(path IN LISTS ARGN)
    file(READ ${path} content)
    cmake_path(GET path FILENAME file_name)
    file(CONFIGURE OUTPUT embedded/${file_name}.inc CONTENT [[R"file(@content@)file"]] @ONLY)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  endforeach()
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
