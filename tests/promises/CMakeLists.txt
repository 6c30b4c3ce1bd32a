foreach(oracle dijkstra snap)
  add_executable(promises_${oracle} oracles/${oracle}.cc)
  target_link_libraries(promises_${oracle} PRIVATE kestrel_options)
endforeach()
add_executable(promises_batches clients/library_batches.cc)
target_link_libraries(promises_batches PRIVATE kestrel_client)

function(promises_test name script)
  add_test(NAME promises.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set_tests_properties(promises.${name} PROPERTIES SKIP_RETURN_CODE 77
                       ENVIRONMENT "KESTREL=$<TARGET_FILE:kestrel>;KESTREL_BUILD=${PROJECT_BINARY_DIR}")
endfunction()

promises_test(checker checker_test.py)
promises_test(oracles oracles_test.py)
promises_test(narrow_links.backlog narrow_links.py backlog)
promises_test(narrow_links.large_batch narrow_links.py large_batch)

# scripts/test makes these runs after all other tests, as they must not be starved.
function(short_run name timing load)
  set(pace --timing ${timing} --load ${load})
  if(CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize)
    set(pace --timing none --load 0.1)
  endif()
  promises_test(run.${name} run.py ${pace} --calm 8 ${ARGN})
  set_tests_properties(promises.run.${name} PROPERTIES PROCESSORS 4 LABELS faults)
endfunction()

# At the full load, a node that lacks a core for a moment rightly refuses calls.
short_run(power none 1 --seed 2
          --faults minority+kill_query:8,switch+freeze_leader:8,wipe+most_query:8,power:3)
set(disk_faults kill_query+unplug_ingest:6,switch+wipe+freeze_traffic:6,mute_zone:6,old_disk:6,switch+power:6)
short_run(disks loose 0.2 --seed 4 --query 3 --faults ${disk_faults})
short_run(parts loose 0.2 --seed 4 --query 3 --parts --no-anchors --faults ${disk_faults})
short_run(pools loose 0.2 --seed 1 --ingest 3 --query 3
          --faults restored_volume:15,lose_all_query:1)
short_run(feeds loose 0.2 --seed 5 --ingest 3 --query 3 --feeds-fail 110
          --faults none:60,kill_zone:8,unplug_zone:8,none:15)
short_run(metrics loose 0.2 --seed 6 --ingest 3 --query 3 --metrics
          --faults kill_query:6,switch+freeze_traffic:6,kill_leader:6)
short_run(weeks none 0.1 --seed 6 --ingest 3 --query 3 --teams one --weeks
          --faults late_switch+all_traffic:1,late_switch+all_traffic:1)
short_run(clocks none 0.1 --seed 7 --ingest 3 --query 3 --teams one --gateways --trips --feeds-fail 60
          --faults step_minority:15,none:30,step_forward:8,step_back+kill_leader:12,clocks_apart:8)
short_run(dispatch none 0.1 --seed 6 --ingest 3 --query 3 --teams one --dispatch --metrics --no-forecasts
          --faults step_minority:15,kill_query:6,none:15)

# Planting a bug takes a build of its own. This only sees that each still fits the source.
file(GLOB bugs CONFIGURE_DEPENDS planted/*.patch)
foreach(bug IN LISTS bugs)
  cmake_path(GET bug STEM name)
  add_test(NAME promises.can_plant_${name} COMMAND git apply --check ${bug} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()
