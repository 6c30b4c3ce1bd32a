add_executable(audit_dijkstra dijkstra.cc)
target_link_libraries(audit_dijkstra PRIVATE kestrel_options)
add_executable(audit_snap snap.cc)
target_link_libraries(audit_snap PRIVATE kestrel_options)

foreach(part checker dijkstra library_caller snap)
  add_test(NAME audit.${part} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${part}_test.py)
  set_tests_properties(audit.${part} PROPERTIES
    ENVIRONMENT "AUDIT_DIJKSTRA=$<TARGET_FILE:audit_dijkstra>;AUDIT_SNAP=$<TARGET_FILE:audit_snap>")
endforeach()
