kestrel_test(cluster kestrel_cluster kestrel_simulation kestrel_test_support)
target_compile_definitions(cluster_test PRIVATE KESTREL_PROGRAM="$<TARGET_FILE:kestrel>")
add_dependencies(cluster_test kestrel)
