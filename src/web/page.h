// The live map's own files, which are built into the program.
#pragma once

#include <string_view>
#include <vector>

#include "net/router.h"

namespace kestrel::web {

struct PageFile {
  std::string_view name;
  std::string_view content;
};

std::vector<PageFile> page_files();

// Serves index.html at / and the rest under /web/, to anyone: they say nothing of the cluster.
void serve_page(net::Router& router);

}  // namespace kestrel::web
