# Each benchmark is one command, defined as those of the program are.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(kestrel_bench ${sources} ${PROJECT_SOURCE_DIR}/src/cli/main.cc
               ${PROJECT_SOURCE_DIR}/src/cli/command.cc ${PROJECT_SOURCE_DIR}/src/cli/small_blocks.cc)
kestrel_precompile(kestrel_bench common)
target_compile_definitions(kestrel_bench PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
target_include_directories(kestrel_bench PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kestrel_bench PRIVATE kestrel_experiments kestrel_cluster kestrel_proto kestrel_check kestrel_ingest kestrel_probes kestrel_query kestrel_sim kestrel_store kestrel_test_support CLI11::CLI11)

add_test(NAME bench.counts COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/counts --programs ${CMAKE_BINARY_DIR})
