kestrel_test(map kestrel_test_support PkgConfig::hwy)
target_compile_definitions(map_test PRIVATE KESTREL_MAP_TEST_DATA="${CMAKE_CURRENT_SOURCE_DIR}/data")
