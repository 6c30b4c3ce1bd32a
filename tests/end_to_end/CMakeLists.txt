# Each file starts a cluster of its own, as a user would. Debian's own Python is the one that has NumPy.
file(GLOB tests CONFIGURE_DEPENDS *_test.py)
foreach(file IN LISTS tests)
  cmake_path(GET file STEM name)
  add_test(NAME end_to_end.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/keep_logs.py ${file})
  set_tests_properties(end_to_end.${name} PROPERTIES ENVIRONMENT KESTREL=$<TARGET_FILE:kestrel> TIMEOUT 900 PROCESSORS 2)
endforeach()
# These take minutes. A new build has no times to go by, and would start some of them last.
foreach(name ingest_disks map_switch one_snapshot voters balancers ages up timed_rules upgrade cases
             frozen_releases last_release history chart live_map)
  set_tests_properties(end_to_end.${name}_test PROPERTIES COST 300)
endforeach()

add_library(shifted_calendar MODULE shifted_calendar.cc)
set_target_properties(shifted_calendar PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR} CXX_VISIBILITY_PRESET default)

add_executable(library_call library_call.cc)
target_link_libraries(library_call PRIVATE kestrel_client)
set_target_properties(library_call PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
