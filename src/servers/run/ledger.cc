#include "servers/run/ledger.h"

#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr std::chrono::duration<double> kSecond = 1s;
constexpr size_t kRowsPerPage = 256;
// Users name shows freely, and must not be able to make a row for each job.
constexpr size_t kMostShowsOfOneUser = 64;

}  // namespace

void Ledger::add(const Placement& ended) {
  const proto::Attempt& attempt = ended.record.attempt();
  const stored::Job& job = ended.job->record;
  if (const int64_t hour = Duration(attempt.recorded()) / 1h; std::exchange(hour_, hour) != hour)
    rows_.clear();
  std::map<std::string, Row>& own = rows_[job.account()];
  const bool has_room = own.size() < kMostShowsOfOneUser || own.contains(job.show()) ||
                        backlog_.weighted_shows().contains(job.show());
  const std::string show = has_room ? job.show() : "";
  Row& row = own[show];
  if (row.key.empty()) row.key = key(Table::usage, hour_, journal_.reign(), ++rows_made_);
  // Another leader's clock may have timed its start.
  const double seconds = Duration(std::max<int64_t>(attempt.recorded() - attempt.placed(), 0)) / kSecond;
  proto::Usage& usage = row.usage;
  usage.set_account(job.account());
  usage.set_show(show);
  usage.set_attempts(usage.attempts() + 1);
  usage.set_core_seconds(usage.core_seconds() + seconds * std::max(ended.need.cores, 1U));
  usage.set_cpu_seconds(usage.cpu_seconds() + ended.ending().cpu_us() * 1us / kSecond);
  journal_.put(row.key, usage);
}

Result<proto::UsagePage> usage_page(Journal& journal, uint64_t account, const proto::UsageQuery& query,
                                    int64_t now) {
  const auto seconds = static_cast<uint64_t>(Duration(now) / 1s);
  const uint64_t first_hour = (seconds - std::min(seconds, query.since_seconds())) / (1h / 1s);
  const std::string begin =
      query.from().empty() ? key(Table::usage, first_hour) : key(Table::usage) + query.from();
  const std::string end = prefix_end(key(Table::usage));
  proto::UsagePage page;
  journal.budget().wait();
  const std::string next = WICK_TRY(
      journal.scan_committed(begin, end, kRowsPerPage, [&](std::string_view, std::string_view bytes) {
        auto usage = parse_record<proto::Usage>(bytes);
        if (account == kEveryone || usage.account() == account) *page.add_totals() = std::move(usage);
      }));
  if (next != end) page.set_next(next.substr(1));
  return page;
}

}  // namespace wick::run
