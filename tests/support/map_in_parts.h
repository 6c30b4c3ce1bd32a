#pragma once

#include "map/paging/index.h"
#include "map/paging/pager.h"

namespace kestrel::test {

// The same map, as a node has it that holds no region yet.
inline map::Map in_parts(const map::Map& whole, const std::shared_ptr<std::atomic<bool>>& is_cut_off = nullptr,
                         std::set<map::LayoutKind> unused = {}) {
  const auto source = [whole, is_cut_off](const map::PagedFile::Fetch& fetch) -> Result<std::string> {
    if (is_cut_off && *is_cut_off) return error(Code::kUnavailable, "cut off");
    return std::string{whole.file_bytes().substr(fetch.extent.offset, fetch.extent.size)};
  };
  return map::Pager::open(*map::index_from_bytes(map::to_bytes(map::index_of(whole)), whole.id()),
                          std::make_shared<map::PageStore>(), source, "parts", std::move(unused));
}

}  // namespace kestrel::test
