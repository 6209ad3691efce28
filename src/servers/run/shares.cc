#include "servers/run/shares.h"

#include <fmt/format.h>

#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr size_t kMaxShares = 1000;
constexpr size_t kMaxShowSize = 255;

}  // namespace

Result<void> check_show(std::string_view show) {
  if (!show.empty() && show.size() <= kMaxShowSize && !show.contains('/')) return {};
  return fail(Code::invalid, "a show is named as its folder in /shows is: 1 to 255 bytes, with no '/'");
}

Result<void> load_shares(Journal& journal, Backlog& backlog) {
  return journal.scan_all(key(Table::share), [&](std::string_view, std::string_view bytes) {
    const auto setting = parse_record<proto::ShareSetting>(bytes);
    backlog.set_weight(setting.show(), setting.weight());
  });
}

Result<void> set_share(Farm& farm, const proto::ShareSetting& setting) {
  const std::string& show = setting.show();
  WICK_TRY(check_show(show));
  const std::set<std::string>& shows = farm.backlog.weighted_shows();
  if (setting.has_weight()) {
    if (!shows.contains(show) && shows.size() >= kMaxShares)
      return fail(Code::no_space, fmt::format("at most {} shows can have a share", kMaxShares));
    farm.journal.put(key(Table::share) + show, setting);
    farm.backlog.set_weight(show, setting.weight());
  } else if (shows.contains(show)) {
    farm.journal.erase(key(Table::share) + show);
    farm.backlog.set_weight(show, std::nullopt);
  }
  return {};
}

Result<void> refile_jobs(Farm& farm, const std::string& show) {
  for (uint64_t last = 0;; farm.journal.charge(kJobCost)) {
    WICK_TRY(farm.journal.pace());
    const auto next = farm.jobs.unfinished().upper_bound(last);
    if (next == farm.jobs.unfinished().end()) return {};
    last = next->first;
    if (next->second->record.show() == show) farm.backlog.update(*next->second);
  }
}

}  // namespace wick::run
