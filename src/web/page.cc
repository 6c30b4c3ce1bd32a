#include "web/page.h"

#include "base/hash.h"

namespace kestrel::web {
namespace {

// The page loads nothing from elsewhere and runs no inline script, and no other site may frame it to steal clicks.
constexpr std::string_view kPolicy =
    "default-src 'self'; img-src 'self' data: blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

std::string_view type_of(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".js") || name.ends_with(".mjs")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return net::kTextType;
}

net::Response response_for(const PageFile& file, const net::Request& request) {
  const std::string version = fmt::format("\"{:016x}\"", hash64(file.content));
  net::Response response = request.headers.find("If-None-Match") == version
                               ? net::Response{.status = 304}
                               : net::make_response(200, type_of(file.name), std::string{file.content});
  response.headers.add("ETag", version);
  response.headers.add("Cache-Control", "no-cache");
  response.headers.add("Content-Security-Policy", kPolicy);
  response.headers.add("X-Content-Type-Options", "nosniff");
  return response;
}

}  // namespace

void serve_page(net::Router& router) {
  for (const PageFile& file : page_files()) {
    const std::string path = file.name == "index.html" ? "/" : fmt::format("/web/{}", file.name);
    router.handle("GET", path, net::Access::kOpen, [file](const net::ExchangePtr& exchange) {
      exchange->respond(response_for(file, exchange->request()));
    });
  }
}

}  // namespace kestrel::web
