file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(vrlog-simulator ${sources})
target_link_libraries(vrlog-simulator PRIVATE vrlog_node vrlog_environment)
