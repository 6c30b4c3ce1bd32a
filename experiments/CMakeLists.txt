# Designs that lost. They are built and tested, but only the benchmark links them.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(kestrel_experiments STATIC ${sources})
target_include_directories(kestrel_experiments PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kestrel_experiments PUBLIC kestrel_overlay kestrel_traffic)
kestrel_precompile(kestrel_experiments common)
