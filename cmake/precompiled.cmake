# Parsing other people's headers takes about half of a file's compile time, so all targets share one precompiled copy
# of them, and the tests another. Kestrel's own headers stay out, so that changing one rebuilds only its users.
# journal/build-time.md has the measurements.

set(kestrel_common_headers
    <algorithm> <array> <atomic> <bit> <charconv> <chrono> <cmath> <coroutine> <cstring> <deque> <filesystem> <fstream>
    <functional> <future> <map> <memory> <mutex> <numeric> <optional> <random> <ranges> <set> <span> <string> <thread>
    <unordered_map> <unordered_set> <variant> <vector> <boost/container/small_vector.hpp> <fmt/format.h> <fmt/ranges.h>
    <google/protobuf/generated_enum_reflection.h> <google/protobuf/generated_message_bases.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/map_entry.h> <google/protobuf/map_field_inl.h>
    <google/protobuf/message.h> <spdlog/spdlog.h> <tbb/parallel_for.h> <tl/expected.hpp>)
set(kestrel_test_headers ${kestrel_common_headers} <gmock/gmock.h> <gtest/gtest.h>)

# Clang would refuse a precompiled header that ccache has brought back with another date.
target_compile_options(kestrel_options INTERFACE "$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")

foreach(kind common test)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/precompiled_${kind}.cc CONTENT "")
  add_library(precompiled_${kind} OBJECT ${PROJECT_BINARY_DIR}/precompiled_${kind}.cc)
  target_link_libraries(precompiled_${kind} PRIVATE kestrel_options spdlog::spdlog protobuf::libprotobuf TBB::tbb)
  target_precompile_headers(precompiled_${kind} PRIVATE ${kestrel_${kind}_headers})
endforeach()
target_link_libraries(precompiled_test PRIVATE GTest::gmock)

# kestrel_precompile(TARGET common|test) lets a target use the shared headers, which needs the usual compiler flags.
function(kestrel_precompile target kind)
  target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
endfunction()
