# find_package(Kestrel) gives the target Kestrel::client.
include(CMakeFindDependencyMacro)
foreach(package Threads Protobuf OpenSSL TBB fmt spdlog tl-expected PkgConfig)
  find_dependency(${package})
endforeach()
pkg_check_modules(kestrel_needs REQUIRED QUIET IMPORTED_TARGET simdjson libxxhash libhwy libnghttp2 zlib)

if(NOT TARGET Kestrel::client)
  get_filename_component(kestrel_prefix ${CMAKE_CURRENT_LIST_DIR}/../../.. ABSOLUTE)
  add_library(Kestrel::client INTERFACE IMPORTED)
  target_compile_features(Kestrel::client INTERFACE cxx_std_20)
  target_include_directories(Kestrel::client INTERFACE ${kestrel_prefix}/include/kestrel-client)
  foreach(module client cluster net map proto base)
    target_link_libraries(Kestrel::client INTERFACE ${kestrel_prefix}/lib/kestrel-client/libkestrel_${module}.a)
  endforeach()
  target_link_libraries(Kestrel::client INTERFACE protobuf::libprotobuf OpenSSL::SSL TBB::tbb fmt::fmt spdlog::spdlog
                                                  tl::expected PkgConfig::kestrel_needs Threads::Threads)
endif()
