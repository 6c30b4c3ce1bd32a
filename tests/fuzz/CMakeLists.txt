# The test program feeds each parser its samples. The `fuzz` preset also builds the fuzzer, which scripts/fuzz runs.
set(libraries kestrel_api kestrel_ingest kestrel_probes kestrel_web kestrel_test_support)
kestrel_test(fuzz ${libraries})

if(CMAKE_CXX_FLAGS_RELEASE MATCHES fuzzer-no-link)
  add_executable(fuzzer built_requests.cc parsers.cc wire.cc libfuzzer/main.cc)
  target_include_directories(fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzzer PRIVATE ${libraries})
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
endif()
