# vrlog-defective is the current code with the patches of this directory. Each patched source
# replaces its member of a library, so only it is compiled again. See defect.h.
file(GLOB patches CONFIGURE_DEPENDS *.patch)
add_executable(vrlog-defective EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
foreach(patch IN LISTS patches)
  file(STRINGS ${patch} header REGEX "^--- a/" LIMIT_COUNT 1)
  string(REPLACE "--- a/" "${PROJECT_SOURCE_DIR}/" source ${header})
  cmake_path(GET source FILENAME name)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_custom_command(OUTPUT ${output} DEPENDS ${source} ${patch}
                     COMMAND patch --silent --output=${output} ${source} ${patch})
  target_sources(vrlog-defective PRIVATE ${output})
endforeach()
target_compile_options(vrlog-defective PRIVATE -include ${CMAKE_CURRENT_SOURCE_DIR}/defect.h)
target_link_libraries(vrlog-defective PRIVATE vrlog_cli)
set_target_properties(vrlog-defective PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
