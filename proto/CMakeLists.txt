add_library(kestrel_proto STATIC)
target_link_libraries(kestrel_proto PUBLIC kestrel_options)
file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
kestrel_add_protos(kestrel_proto ${CMAKE_CURRENT_SOURCE_DIR} ${protos})
