#include "ingest/key_keeper.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>

#include "base/draft_file.h"
#include "ingest/owner/checkpoint_format.h"
#include "ingest/secret_box.h"
#include "snapshot/format.h"

namespace kestrel::ingest {
namespace {

constexpr FeatureLevel kRandomKeysLevel = 4;
constexpr size_t kHintKeyBytes = 16;

void write_for_owner_alone(const std::filesystem::path& file, std::string_view bytes) {
  using std::filesystem::perms;
  const DraftFile draft{file};
  std::error_code cause;
  permissions(draft.path(), perms::owner_read | perms::owner_write, cause);
  if (cause) draft.fail_to_write(cause);
  if (!(std::ofstream{draft.path(), std::ios::binary} << bytes << std::flush)) draft.fail_to_write();
  draft.put_in_place(DraftFile::kSynced);
}

}  // namespace

void KeyKeeper::renew(snapshot::pb::Manifest& manifest, bool has_probes) const {
  if (snapshot::level_of(manifest) < kRandomKeysLevel || manifest.has_round_keys()) return;
  snapshot::pb::Manifest::RoundKeys& round = *manifest.mutable_round_keys();
  round.set_checkpoint_keys(checkpoint_keys(manifest));
  if (from_box(manifest.checkpoint_keys(), secrets_.present)) return;

  const std::string drawn = draw(kCheckpointKeyBytes + kHintKeyBytes + sizeof(DriverKey), manifest.id());
  DriverKey drivers{};
  std::copy_n(drawn.rbegin(), drivers.size(), drivers.begin());
  if (manifest.checkpoint_keys().empty()) {
    if (!has_probes && !secrets_.present.empty()) round.set_driver_key(wrap(drivers, secrets_.present));
  } else if (!from_box(manifest.checkpoint_keys(), secrets_.previous)) {
    manifest.set_driver_key(wrap(drivers, secrets_.present));
  }
  // A region may keep its checkpoint for any time, so the earlier keys stay.
  const std::string keys = drawn.substr(0, kCheckpointKeyBytes) + round.checkpoint_keys();
  manifest.set_checkpoint_keys(to_box(keys, secrets_.present));
  manifest.set_hint_key(drawn.substr(kCheckpointKeyBytes, kHintKeyBytes));
}

std::string KeyKeeper::checkpoint_keys(const snapshot::pb::Manifest& manifest) const {
  if (manifest.checkpoint_keys().empty()) return {};
  for (const std::string& secret : {secrets_.present, secrets_.previous}) {
    if (std::optional<std::string> keys = from_box(manifest.checkpoint_keys(), secret)) return *std::move(keys);
  }
  std::string filed = read_file();
  return filed.size() % kCheckpointKeyBytes == 0 ? filed : "";
}

void KeyKeeper::note_committed(const snapshot::pb::Manifest& manifest) {
  const std::string keys = checkpoint_keys(manifest);
  if (file_.empty() || keys.empty() || keys == filed_) return;
  try {
    if (keys != read_file()) write_for_owner_alone(file_, keys);
    filed_ = keys;
  } catch (const Failure& failure) {
    spdlog::warn("a lost secret would lose the drivers in checkpoints: {}", failure.what());
  }
}

// Only a simulation has no secret. It has nothing to hide, and must repeat itself.
std::string KeyKeeper::draw(size_t bytes, uint64_t snapshot) const {
  std::string drawn(bytes, '\0');
  if (secrets_.present.empty()) {
    std::ranges::generate(drawn, [random = std::mt19937_64{snapshot}]() mutable { return random(); });
  } else {
    KESTREL_CHECK(getentropy(drawn.data(), bytes) == 0);
  }
  return drawn;
}

std::string KeyKeeper::read_file() const {
  std::ostringstream bytes;
  bytes << std::ifstream{file_, std::ios::binary}.rdbuf();
  return std::move(bytes).str();
}

std::filesystem::path key_file_for(const std::filesystem::path& anchor, const std::filesystem::path& data) {
  return anchor.empty() ? data / "checkpoints.keys" : std::filesystem::path{anchor} += ".keys";
}

}  // namespace kestrel::ingest
