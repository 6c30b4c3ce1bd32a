add_test(NAME promises.short_run
         COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --untimed --seed 2 --seconds 75 --calm 8
                 --faults minority+kill_query:8,switch+freeze_leader:8,wipe+most_query:8,power:3)
set_tests_properties(promises.short_run PROPERTIES PROCESSORS 4 SKIP_RETURN_CODE 77
  ENVIRONMENT
  "KESTREL=$<TARGET_FILE:kestrel>;AUDIT_DIJKSTRA=$<TARGET_FILE:audit_dijkstra>;HAPROXY=${PROJECT_BINARY_DIR}/haproxy")

foreach(case backlog large_batch)
  add_test(NAME promises.narrow_links.${case} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/narrow_links.py ${case})
  set_tests_properties(promises.narrow_links.${case} PROPERTIES SKIP_RETURN_CODE 77
    ENVIRONMENT KESTREL=$<TARGET_FILE:kestrel>)
endforeach()
