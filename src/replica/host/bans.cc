#include "replica/host/bans.h"

#include <algorithm>

namespace wick::replica {
namespace {

constexpr std::string_view kBansKey = "\xfd";

uint32_t count_of(const BanCounts& bans, ServerId server) {
  const auto found = std::ranges::find(bans.all(), server, &BanCounts::Count::server);
  return found == bans.all().end() ? 0 : found->count();
}

}  // namespace

void Bans::load() {
  known_.Clear();
  const std::optional<std::string> bytes = store_.get(HashedKey(kBansKey));
  if (bytes && !known_.ParseFromString(*bytes)) store_.report_damage("the record of bans is malformed");
}

void Bans::save() {
  unsaved_ = false;
  if (known_.all().empty()) return;
  store_.write({{std::string(kBansKey), known_.SerializeAsString()}});
  store_.flush();
}

// A damaged store is replaced, and then everything is saved again.
void Bans::keep_saving() {
  while (true) {
    changed_.wait_for([&] { return unsaved_; });
    unless_damaged([&] { save(); });
  }
}

void Bans::ban(ServerId server) { raise(server, count_of(known_, server) + 1); }

void Bans::raise(ServerId server, uint32_t count) {
  if (count <= count_of(known_, server)) return;
  auto& all = *known_.mutable_all();
  const auto found = std::ranges::find(all, server, &BanCounts::Count::server);
  BanCounts::Count& entry = found == all.end() ? *all.Add() : *found;
  entry.set_server(server);
  entry.set_count(count);
  unsaved_ = true;
  changed_.notify_all();
}

bool Bans::hear(const Envelope& envelope) {
  const BanCounts& told = envelope.bans();
  if (banned_ || count_of(told, envelope.from()) < count_of(known_, envelope.from())) return false;
  banned_ = count_of(told, self_) > count_of(known_, self_) && !is_blank_();
  if (banned_) return false;
  for (const BanCounts::Count& each : told.all()) raise(each.server(), each.count());
  return true;
}

void Bans::tell(Envelope& envelope) const {
  if (!known_.all().empty()) *envelope.mutable_bans() = known_;
}

std::string Bans::refusal() const {
  if (!banned_) return "";
  return "the other servers have given this one up, and its data was left as it is; if `wick status` lists "
         "it, "
         "move its data/replica away, and otherwise wipe its folder and join it as a new one";
}

}  // namespace wick::replica
