#include "client/files/holds.h"

#include <map>
#include <set>

#include "protocol/file.wick.h"
#include "protocol/keep_alive.h"

namespace wick::files {

std::shared_ptr<void> Holds::hold(const Capability& file) {
  const auto entry = held_->insert(held_->end(), {file, session_.loop().now()});
  if (!std::exchange(renewing_, true)) {
    threads_.spawn([this] {
      keep_alive(session_.loop(), kHoldPeriod, [this](Threads& calls) {
        renew(calls);
        return !held_->empty();
      });
      renewing_ = false;
    });
  }
  return {&*entry, [held = held_, entry](void*) { held->erase(entry); }};
}

void Holds::renew(Threads& calls) {
  const Instant now = session_.loop().now();
  std::map<Port, std::set<std::string>> by_group;
  for (const Held& held : *held_) {
    if (held.since + kHoldPeriod <= now) by_group[held.file.port].insert(held.file.wire());
  }
  for (const auto& [port, files] : by_group) {
    proto::HoldRequest request;
    request.mutable_capabilities()->Add(files.begin(), files.end());
    calls.spawn([this, port, request = std::move(request)] {
      std::ignore = proto::FileCatalogueStub(session_.kernel()).hold({port}, request, {kNever});
    });
  }
}

}  // namespace wick::files
