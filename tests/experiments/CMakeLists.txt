kestrel_test(experiments kestrel_experiments kestrel_test_support)
target_compile_definitions(experiments_test PRIVATE KESTREL_JAM_WEIGHTS="${PROJECT_SOURCE_DIR}/experiments/jam_sums/weights.txt")
