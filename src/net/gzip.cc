#include "net/gzip.h"

#include <zlib.h>

#include <algorithm>

#include "base/text.h"

namespace kestrel::net {
namespace {

std::string_view without_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

// As in "gzip" or "gzip;q=0.5", but not "gzip;q=0".
bool allows_gzip(std::string_view item) {
  if (!equal_ignoring_case(without_spaces(item.substr(0, item.find(';'))), "gzip")) return false;
  const size_t weight = item.find('=');
  return weight == std::string_view::npos || parse_number<double>(without_spaces(item.substr(weight + 1))) > 0.0;
}

// Large answers are mostly digits. Looking for repeats in those takes twice as long, and packs them worse.
std::string gzipped(std::string_view text) {
  constexpr int kGzip = MAX_WBITS + 16;
  constexpr int kUsualMemory = 8;
  z_stream stream{};
  KESTREL_CHECK(deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzip, kUsualMemory, Z_HUFFMAN_ONLY) == Z_OK);
  std::string packed(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = packed.size();
  KESTREL_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  packed.resize(stream.total_out);
  packed.shrink_to_fit();
  deflateEnd(&stream);
  return packed;
}

}  // namespace

Result<bool> is_compressed(std::string_view field, std::string_view encoding) {
  if (equal_ignoring_case(encoding, "identity")) return false;
  if (equal_ignoring_case(encoding, "gzip") || equal_ignoring_case(encoding, "deflate")) return true;
  return error(Code::kUnimplemented, "{} is '{}'; send one of {}", field, encoding.substr(0, 40), kAcceptedEncodings);
}

Result<std::string> inflated(std::string_view packed, size_t max_bytes) {
  constexpr int kGzipOrZlib = MAX_WBITS + 32;
  z_stream stream{};
  KESTREL_CHECK(inflateInit2(&stream, kGzipOrZlib) == Z_OK);
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(packed.data()));
  stream.avail_in = packed.size();
  std::string message;
  int state = Z_OK;
  while (state == Z_OK && stream.total_out <= max_bytes) {
    message.resize(std::min(max_bytes + 1, 2 * (message.size() + packed.size()) + 1));
    stream.next_out = reinterpret_cast<Bytef*>(&message[stream.total_out]);
    stream.avail_out = message.size() - stream.total_out;
    state = inflate(&stream, Z_NO_FLUSH);
  }
  message.resize(stream.total_out);
  message.shrink_to_fit();
  inflateEnd(&stream);
  if (message.size() > max_bytes) {
    return error(Code::kInvalidArgument, "the message inflates to over the limit of {} bytes; split the request",
                 max_bytes);
  }
  if (state != Z_STREAM_END || stream.avail_in > 0)
    return error(Code::kInvalidArgument, "the message does not inflate");
  return message;
}

bool accepts_gzip(const Request& request) {
  for (std::string_view rest = request.headers.find("Accept-Encoding").value_or(""); !rest.empty();) {
    const std::string_view item = rest.substr(0, rest.find(','));
    if (allows_gzip(item)) return true;
    rest.remove_prefix(std::min(item.size() + 1, rest.size()));
  }
  return false;
}

void gzip_if_large(Response& response) {
  constexpr size_t kLeastBytes = size_t{32} << 10;
  if (response.body.size() < kLeastBytes || response.status != 200) return;
  if (!response.headers.find("Content-Type").value_or("").starts_with(kJsonType)) return;
  response.body = gzipped(response.body);
  response.headers.add("Content-Encoding", "gzip");
  response.headers.add("Vary", "Accept-Encoding");
}

}  // namespace kestrel::net
