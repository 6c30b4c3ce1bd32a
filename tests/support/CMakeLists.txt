file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(kestrel_test_support STATIC ${sources})
target_include_directories(kestrel_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kestrel_test_support PUBLIC OpenSSL::Crypto kestrel_prepare)
