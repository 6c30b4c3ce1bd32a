# How a folder becomes a library, and a folder of tests a test program.

add_library(kestrel_options INTERFACE)
target_include_directories(kestrel_options INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(kestrel_options SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
# Fused multiply-add stays off, so that maps and snapping are the same on every processor.
target_compile_options(kestrel_options INTERFACE -Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off
                       $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>
                       $<$<CXX_COMPILER_ID:Clang>:-Wno-enum-constexpr-conversion>)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)

include(${CMAKE_CURRENT_LIST_DIR}/grouped.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/precompiled.cmake)

# Adds generated files to a target. They get a target of their own, or making them would wait until every library that
# `target` uses is built, and so would all of its compilers.
function(kestrel_add_generated target)
  string(MD5 name "${ARGN}")
  add_custom_target(generate_${name} DEPENDS ${ARGN})
  add_dependencies(${target} generate_${name})
  target_sources(${target} PRIVATE ${ARGN})
endfunction()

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
    kestrel_add_generated(${target} ${outputs})
    target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  endforeach()
endfunction()

# kestrel_module(NAME [NUMERIC] libraries...) makes kestrel_NAME from every .cc and .proto in and below this folder.
# A NUMERIC module spends its time on floating-point loops, and is optimized harder.
function(kestrel_module name)
  cmake_parse_arguments(module NUMERIC "" "" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  kestrel_group_sources(sources)
  add_library(kestrel_${name} STATIC ${sources})
  target_link_libraries(kestrel_${name} PUBLIC kestrel_options ${module_UNPARSED_ARGUMENTS})
  kestrel_add_protos(kestrel_${name} ${PROJECT_SOURCE_DIR}/src ${protos})
  if(module_NUMERIC)
    # The shared precompiled headers do not fit these flags.
    target_compile_options(kestrel_${name} PRIVATE -fno-math-errno -fno-trapping-math -O3)
    target_precompile_headers(kestrel_${name} PRIVATE ${kestrel_common_headers})
  else()
    kestrel_precompile(kestrel_${name} common)
  endif()
endfunction()

# These programs simulate whole clusters or cities, which takes minutes. The others make up `scripts/test quick`.
set(kestrel_slow_tests evaluate experiments fuzz ingest sim simulation traffic)
add_custom_target(quick_tests)

# kestrel_test(NAME libraries...) makes the GoogleTest program NAME_test from every .cc in this folder.
function(kestrel_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  kestrel_precompile(${name}_test test)
  set(tier simulated)
  if(NOT name IN_LIST kestrel_slow_tests)
    set(tier quick)
    add_dependencies(quick_tests ${name}_test)
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${tier})
endfunction()
include(GoogleTest)
