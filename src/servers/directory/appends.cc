#include "servers/directory/appends.h"

#include <algorithm>

namespace wick::directory {
namespace {

constexpr int kMostAppenders = 64;

}  // namespace

void remember_appends(const stored::Entry* old, const proto::Rewrite& rewrite, stored::Entry& entry) {
  auto& appends = *entry.mutable_appends();
  if (old != nullptr && old->serial() == entry.serial()) appends = old->appends();
  if (rewrite.appender() == 0) return;
  const auto own = std::ranges::find(appends, rewrite.appender(), &stored::Entry::Append::appender);
  if (own != appends.end() || appends.size() >= kMostAppenders)
    appends.erase(own != appends.end() ? own : appends.begin());
  stored::Entry::Append& append = *appends.Add();
  append.set_appender(rewrite.appender());
  append.set_number(rewrite.append_number());
  append.set_onto(old != nullptr ? old->version() : 0);
}

void tell_last_append(const stored::Entry& entry, uint64_t appender, proto::LookupReply& reply) {
  for (const stored::Entry::Append& append : entry.appends()) {
    if (append.appender() == appender) reply.set_last_append(append.number());
  }
  if (entry.appends_size() >= kMostAppenders) reply.set_remembers_from(entry.appends(0).onto());
}

}  // namespace wick::directory
