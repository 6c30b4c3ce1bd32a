kestrel_test(net kestrel_net kestrel_proto kestrel_test_support)

add_library(net_test_sample STATIC)
target_link_libraries(net_test_sample PUBLIC kestrel_options)
kestrel_add_protos(net_test_sample ${PROJECT_SOURCE_DIR}/tests ${CMAKE_CURRENT_SOURCE_DIR}/sample.proto)
target_link_libraries(net_test PRIVATE net_test_sample)
