#include "tools/sim/service.h"

namespace kestrel::sim {
namespace {

class KestrelService final : public Service {
 public:
  explicit KestrelService(const client::Options& options) : threads_(options.threads), client_(options) {
    value_or_fail(client_.connect(5s));
  }

  unsigned threads() const override { return threads_; }
  net::Loop& loop(unsigned thread) override { return client_.loop(thread); }
  void call(unsigned /*thread*/, v1::MatrixRequest request, Done<v1::MatrixResponse> done) override {
    client_.matrix(std::move(request), std::move(done));
  }
  void call(unsigned /*thread*/, v1::RouteRequest request, Done<v1::RouteResponse> done) override {
    client_.route(std::move(request), std::move(done));
  }
  void call(unsigned /*thread*/, v1::BatchRequest request, Done<v1::BatchResponse> done) override {
    client_.batch(std::move(request), std::move(done));
  }
  void place(unsigned /*thread*/, v1::PlaceRequest request, Done<v1::PlaceResponse> done) override {
    client_.place(std::move(request), std::move(done));
  }
  SnapshotId snapshot(unsigned /*thread*/) const override { return client_.floor(); }

 private:
  unsigned threads_;
  client::Client client_;
};

}  // namespace

std::unique_ptr<Service> connect_to_kestrel(const client::Options& options) {
  return std::make_unique<KestrelService>(options);
}

}  // namespace kestrel::sim
