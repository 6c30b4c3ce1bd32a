kestrel_test(cli kestrel_base)
target_sources(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/small_blocks.cc)
