# How a folder becomes a library, and a folder of tests a test program.

add_library(kestrel_options INTERFACE)
target_include_directories(kestrel_options INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(kestrel_options SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
# Fused multiply-add stays off, so that maps and snapping are the same on every processor.
target_compile_options(kestrel_options INTERFACE -Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off
                       $<$<CXX_COMPILER_ID:Clang>:-Wno-enum-constexpr-conversion>)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)

# Adds the code for .proto files under `root` to `target`. "root/a/b.proto" is included as "a/b.pb.h".
function(kestrel_add_protos target root)
  foreach(proto IN LISTS ARGN)
    file(RELATIVE_PATH stem ${root} ${proto})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    set(outputs ${PROJECT_BINARY_DIR}/generated/${stem}.pb.cc ${PROJECT_BINARY_DIR}/generated/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I${root} -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR}/proto
              --cpp_out=${PROJECT_BINARY_DIR}/generated ${proto}
      DEPENDS ${proto})
    target_sources(${target} PRIVATE ${outputs})
    target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  endforeach()
endfunction()

# kestrel_module(NAME libraries...) makes kestrel_NAME from every .cc and .proto in and below this folder.
function(kestrel_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  add_library(kestrel_${name} STATIC ${sources})
  target_link_libraries(kestrel_${name} PUBLIC kestrel_options ${ARGN})
  kestrel_add_protos(kestrel_${name} ${PROJECT_SOURCE_DIR}/src ${protos})
endfunction()

# kestrel_test(NAME libraries...) makes the GoogleTest program NAME_test from every .cc in this folder.
function(kestrel_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
include(GoogleTest)
