#include "servers/run/journal.h"

#include <ranges>

#include "protocol/retry.h"
#include "replica/skipped_numbers.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr uint32_t kFormat = 2;
constexpr uint64_t kMaxInFlight = 64;
constexpr size_t kKeysPerScan = 128;
// A few large records can add up to more than the 8 MiB that a log entry takes.
constexpr size_t kPartBytes = 2 << 20;
constexpr uint64_t kMostStagedCost = 8 * uint64_t{kSlice};
constexpr Duration kLeisure = 50ms;
constexpr Duration kPauseWhenBusy = 10ms;

uint64_t cost_of(size_t bytes) { return kJobCost + bytes / 16; }

// The server stops, since refusing the command would leave this member's state different from the others'.
void require_known_format(uint32_t format) {
  if (format > kFormat) panic("the job queue was written by a later release of Wick: upgrade this server");
}

void perform(Transaction& transaction, stored::Command& command) {
  for (stored::Write& write : *command.mutable_writes()) {
    if (write.has_value()) {
      transaction.put(write.key(), std::move(*write.mutable_value()));
    } else {
      transaction.erase(write.key());
    }
  }
}

// Takes the stored parts of a large command. A new reign discards them.
void take_parts(Transaction& transaction, stored::Head& head, bool discard) {
  for (uint32_t number = 0; number < head.parts(); ++number) {
    auto part = parse_record<stored::Command>(transaction.get(key(Table::part, number)).value_or(""));
    if (!discard) perform(transaction, part);
    transaction.erase(key(Table::part, number));
  }
  head.clear_parts();
}

}  // namespace

std::unexpected<Error> not_leading() {
  return fail(Code::not_here, "this server does not lead the run group");
}

void JournalMachine::reload(View& view) {
  require_known_format(parse_record<stored::Head>(view.get(key(Table::head)).value_or("")).format());
}

Result<std::string> JournalMachine::apply(Transaction& transaction, std::string_view command_bytes) {
  auto command = parse_record<stored::Command>(command_bytes);
  auto head = parse_record<stored::Head>(transaction.get(key(Table::head)).value_or(""));
  require_known_format(command.format());
  if (command.reign() == 0) {
    head.set_format(kFormat);
    head.set_reign(head.reign() + 1);
    command.set_reply(head.SerializeAsString());
  } else if (command.reign() != head.reign() || command.sequence() != head.sequence() + 1) {
    // A `busy` reply is not stored, so the caller's kernel makes the call again.
    return fail(Code::busy, "the run service is changing leader");
  }
  if (command.partial()) {
    transaction.put(key(Table::part, head.parts()), std::string(command_bytes));
    head.set_parts(head.parts() + 1);
  } else {
    take_parts(transaction, head, command.reign() == 0);
    perform(transaction, command);
    head.set_sequence(command.sequence());
  }
  transaction.put(key(Table::head), head.SerializeAsString());
  head_ = head;
  return std::move(*command.mutable_reply());
}

Journal::Journal(Loop& loop, Group& group, const JournalMachine& machine)
    : loop_(loop),
      group_(group),
      machine_(machine),
      commands_(loop.counter("run_commands_total")),
      budget_(loop),
      advanced_(loop),
      ended_(loop) {}

Result<void> Journal::begin_reign() {
  stored::Command takeover;
  takeover.set_format(kFormat);
  reign_ = WICK_TRY(group_.change<stored::Head>(MachineId::run, takeover)).reign();
  return group_.read([&](View& view) -> Result<void> {
    time_zero_ = loop_.now() - view.time();
    skipped_ = skipped_numbers(view);
    return {};
  });
}

void Journal::stage(std::string key, std::optional<std::string> value) {
  const uint64_t cost = cost_of(value ? value->size() : 0);
  budget_.charge(cost);
  staged_cost_ += cost;
  staged_[std::move(key)] = std::move(value);
}

Result<void> Journal::pace() {
  if (staged_cost_ >= kMostStagedCost) WICK_TRY(flush());
  budget_.wait();
  if (closed_) return not_leading();
  return {};
}

bool Journal::has_room() const { return proposed_ < committed_ + kMaxInFlight; }

Result<std::string> Journal::commit(const Call* call, std::string reply) {
  const uint64_t sequence = ++numbered_;
  ++commands_;
  std::vector<stored::Command> parts(1);
  size_t bytes = 0;
  staged_cost_ = 0;
  for (auto& [key, value] : std::exchange(staged_, {})) {
    if (bytes > kPartBytes) {
      parts.back().set_partial(true);
      parts.emplace_back();
      bytes = 0;
    }
    stored::Write& write = *parts.back().add_writes();
    write.set_key(key);
    if (value) write.set_value(std::move(*value));
    bytes += key.size() + write.value().size();
  }
  parts.back().set_reply(std::move(reply));

  // This also runs on cancellation, and when the group recognised a repeated call and applied nothing.
  const Finally account([&] {
    if (!machine_.has_applied(reign_, sequence)) return close();
    committed_ = std::max(committed_, sequence);
    advanced_.notify_all();
  });
  advanced_.wait_for([&] { return closed_ || (proposed_ + 1 == sequence && has_room()); });
  for (stored::Command& part : parts | std::views::take(parts.size() - 1)) {
    WICK_TRY(propose(part, sequence, nullptr));
  }
  return propose(parts.back(), sequence, call);
}

Result<std::string> Journal::propose(stored::Command& command, uint64_t sequence, const Call* call) {
  command.set_format(kFormat);
  command.set_reign(reign_);
  command.set_sequence(sequence);
  const auto send = [&]() -> Result<std::string> {
    if (closed_) return not_leading();
    if (!command.partial()) proposed_ = sequence;
    if (numbered_ > proposed_) advanced_.notify_all();
    return group_.commit(MachineId::run, command.SerializeAsString(), {.answers = call});
  };
  // A group that is behind refuses at once, before a later command is proposed, so this one keeps its turn.
  const auto take_turn_back = [&](const Error& error) {
    if (error.code != Code::busy || proposed_ > sequence) return false;
    proposed_ = sequence - 1;
    return true;
  };
  return retry({loop_, kPauseWhenBusy}, send, take_turn_back);
}

Result<void> Journal::flush() {
  const uint64_t needed = numbered_ + (staged_.empty() ? 0 : 1);
  while (!closed_ && committed_ < needed) {
    if (numbered_ < needed && numbered_ == proposed_ && has_room()) {
      std::ignore = commit(nullptr, {});  // A failure closes the journal.
    } else {
      advanced_.wait();
    }
  }
  if (closed_) return not_leading();
  return {};
}

Result<void> Journal::sync() {
  WICK_TRY(flush());
  if (!group_.leading()) return not_leading();
  return {};
}

Result<void> Journal::sync_at_leisure() {
  if (staged_.empty()) return sync();
  const uint64_t needed = staged_command();
  if (staged_cost_ < kMostStagedCost) loop_.sleep_for(kLeisure - loop_.now().time_since_epoch() % kLeisure);
  if (!has_committed(needed)) WICK_TRY(flush());
  if (!group_.leading()) return not_leading();
  return {};
}

Result<std::optional<std::string>> Journal::get_bytes(const std::string& key) {
  WICK_TRY(flush());
  return read(key);
}

Result<std::optional<std::string>> Journal::read(const std::string& key) {
  return group_.query([&](View& view) -> Result<std::optional<std::string>> { return view.get(key); });
}

Result<std::string> Journal::scan(const std::string& begin, const std::string& end, size_t limit,
                                  const Visitor& visit) {
  WICK_TRY(flush());
  return scan_committed(begin, end, limit, visit);
}

Result<std::string> Journal::scan_committed(const std::string& begin, const std::string& end, size_t limit,
                                            const Visitor& visit) {
  std::vector<std::pair<std::string, std::string>> found;
  WICK_TRY(group_.read([&](View& view) -> Result<void> {
    found.clear();
    view.scan(begin, end, [&](std::string_view key, std::string_view value) {
      found.emplace_back(key, value);
      return found.size() < limit;
    });
    return {};
  }));
  for (const auto& [key, value] : found) {
    budget_.charge(cost_of(value.size()));
    visit(key, value);
  }
  return found.size() < limit ? end : found.back().first + '\0';
}

Result<void> Journal::scan_all(const std::string& prefix, const Visitor& visit) {
  const std::string end = prefix_end(prefix);
  for (std::string next = prefix;;) {
    next = WICK_TRY(scan_committed(next, end, kKeysPerScan, visit));
    if (next == end) return {};
    WICK_TRY(pace());
  }
}

void Journal::close() {
  closed_ = true;
  advanced_.notify_all();
  ended_.notify_all();
}

}  // namespace wick::run
