function(vrlog_generate_reference kind file_name)
  add_custom_command(OUTPUT ${file_name} COMMAND vrlog generate ${kind} > ${file_name} DEPENDS vrlog)
  add_custom_target(vrlog_${kind} ALL DEPENDS ${file_name})
endfunction()

vrlog_generate_reference(man vrlog.1)
vrlog_generate_reference(completion vrlog.bash)

install(PROGRAMS $<TARGET_FILE:vrlog> DESTINATION lib/vrlog)
install(PROGRAMS retain-release DESTINATION lib/vrlog)
install(PROGRAMS $<TARGET_FILE:vrlog-bench> DESTINATION bin)
install(FILES vrlog.service DESTINATION lib/systemd/system)
install(FILES node.toml alerts.yml dashboard.json DESTINATION share/vrlog)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/vrlog.1 DESTINATION share/man/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/vrlog.bash DESTINATION share/bash-completion/completions
        RENAME vrlog)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/vrlog)

# A staged installation leaves retain-release to the package's postinst script.
install(CODE [[
  if(DEFINED ENV{DESTDIR})
    file(CREATE_LINK ../lib/vrlog/vrlog "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/bin/vrlog" SYMBOLIC)
  else()
    execute_process(COMMAND "${CMAKE_INSTALL_PREFIX}/lib/vrlog/retain-release"
                    COMMAND_ERROR_IS_FATAL ANY)
  endif()
]])
