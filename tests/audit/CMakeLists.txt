add_executable(audit_dijkstra dijkstra.cc)
target_link_libraries(audit_dijkstra PRIVATE kestrel_options)

add_test(NAME audit.checker COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/checker_test.py)
set_tests_properties(audit.checker PROPERTIES ENVIRONMENT AUDIT_DIJKSTRA=$<TARGET_FILE:audit_dijkstra>)
