kestrel_module(import kestrel_map TBB::tbb ZLIB::ZLIB BZip2::BZip2 EXPAT::EXPAT ${cctz})
target_link_libraries(kestrel_import PRIVATE PkgConfig::simdjson)

set(world ${CMAKE_CURRENT_SOURCE_DIR}/world/world.bin)
configure_file(world/bytes.cc.in world_bytes.cc @ONLY)
target_sources(kestrel_import PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/world_bytes.cc)
set_source_files_properties(${CMAKE_CURRENT_BINARY_DIR}/world_bytes.cc PROPERTIES OBJECT_DEPENDS ${world})
