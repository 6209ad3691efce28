#include "servers/process/sandbox/spare_sandboxes.h"

namespace wick::process {
namespace {

constexpr size_t kSpares = 2;
constexpr size_t kMostRetired = 4;
constexpr Duration kLeastDelay = 10ms;
constexpr Duration kDelaySpread = 800ms;

}  // namespace

SpareSandboxes::SpareSandboxes(Loop& loop, LauncherLine& launcher)
    : loop_(loop), launcher_(launcher), tidying_(loop, [this] { tidy(); }) {
  std::ignore = add_spare();  // If this fails, `take` tries again and reports the error.
  tidy_later();
}

Result<Descriptor> SpareSandboxes::take(bool network) {
  if (network) return launcher_.request_sandbox(true);
  if (spares_.empty()) WICK_TRY(add_spare());
  Descriptor socket = std::move(spares_.front());
  spares_.pop_front();
  if (spares_.empty()) std::ignore = add_spare();
  tidy_later();
  return socket;
}

void SpareSandboxes::retire(Descriptor socket, Descriptor empty_network) {
  if (empty_network) empty_networks_.push_back(std::move(empty_network));
  retired_.push_back(std::move(socket));
  if (retired_.size() > kMostRetired) retired_.pop_front();
  tidy_later();
}

Result<void> SpareSandboxes::add_spare() {
  Descriptor empty_network;
  if (!empty_networks_.empty()) {
    empty_network = std::move(empty_networks_.back());
    empty_networks_.pop_back();
  }
  Descriptor socket = WICK_TRY(launcher_.request_sandbox(false, std::move(empty_network)));
  spares_.push_back(std::move(socket));
  return {};
}

void SpareSandboxes::tidy_later() {
  if (tidying_.running()) return;
  tidying_.start(loop_.now() + kLeastDelay + Duration(loop_.random_below(kDelaySpread.count())));
}

void SpareSandboxes::tidy() {
  retired_.clear();
  while (spares_.size() < kSpares && add_spare()) continue;
}

}  // namespace wick::process
