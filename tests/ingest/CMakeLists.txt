kestrel_test(ingest kestrel_ingest kestrel_query kestrel_simulation kestrel_test_support)
set_source_files_properties(stored_layouts_test.cc PROPERTIES COMPILE_DEFINITIONS
                            KESTREL_MAP_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/map/data")
