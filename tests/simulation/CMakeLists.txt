# world/ simulates time, machines, links and disks. The tests beside it run production code there.
file(GLOB sources CONFIGURE_DEPENDS world/*.cc)
add_library(kestrel_simulation STATIC ${sources})
target_include_directories(kestrel_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kestrel_simulation PUBLIC kestrel_store)
kestrel_precompile(kestrel_simulation common)

kestrel_test(simulation kestrel_simulation kestrel_snapshot)
file(GLOB store_sources CONFIGURE_DEPENDS store/*.cc)
target_sources(simulation_test PRIVATE ${store_sources})
