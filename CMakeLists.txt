cmake_minimum_required(VERSION 3.25)
project(vrlog VERSION 1.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
option(VRLOG_FUZZERS "Build the libFuzzer targets (needs Clang)" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

file(GLOB component_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt bench/CMakeLists.txt tests/*/CMakeLists.txt tests/unit/*/CMakeLists.txt
     packaging/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
