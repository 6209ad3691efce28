// The leader decides in memory and the group only stores what it decided.
//
// So memory runs ahead of the log, and whoever is about to show or act on what they saw there flushes
// first. Commands are numbered, and the machine takes only the next one of the present reign: the store
// always holds a state that memory once had. If a command is lost, the journal breaks and the reign ends.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "protocol/record.h"
#include "replica/group.h"
#include "replica/skipped_numbers.h"
#include "servers/run/records.pb.h"
#include "servers/run/work_budget.h"

namespace wick::run {

class JournalMachine : public StateMachine {
 public:
  Result<std::string> apply(Transaction& transaction, std::string_view command) override;
  void reload(View& view) override;
  bool has_applied(uint64_t reign, uint64_t sequence) const {
    return head_.reign() == reign && head_.sequence() >= sequence;
  }

 private:
  stored::Head head_;
};

class Journal {
 public:
  using Visitor = std::function<void(std::string_view key, std::string_view value)>;

  Journal(Loop& loop, Group& group, const JournalMachine& machine);

  // From here on no command of an earlier reign can take effect.
  Result<void> begin_reign();
  // It is unlike any that the group has lost, and higher unless a skip was lost too.
  uint64_t reign() const { return reign_ + in_small_steps(skipped_); }
  uint64_t skipped() const { return skipped_; }
  ProtocolVersion version() const { return group_.version(); }
  // Log time, carried on from the start of the reign.
  Duration time() const { return loop_.now() - time_zero_; }

  // Writes staged without blocking in between commit together.
  void put(std::string key, std::string value = {}) { stage(std::move(key), std::move(value)); }
  void put(std::string key, const google::protobuf::MessageLite& record) {
    put(std::move(key), record.SerializeAsString());
  }
  void erase(std::string key) { stage(std::move(key), std::nullopt); }
  // The number of the command that will carry what is staged now.
  uint64_t staged_command() const { return numbered_ + 1; }
  bool has_committed(uint64_t command) const { return command <= committed_; }

  // Writes and scans are charged for here; the caller charges for its other work.
  void charge(uint64_t units) { budget_.charge(units); }
  WorkBudget& budget() { return budget_; }
  // Call it before each slice of a long piece of work. It also commits what has piled up, since each command
  // is one step for every member. It fails only if the journal closes.
  Result<void> pace();

  // Blocks until all that has been staged is committed. It fails only if the journal closes.
  Result<void> flush();
  // The same, but `not_here` too unless this server surely still leads, so that memory is not out of date.
  Result<void> sync();
  // The same, but it first waits for others to stage more, so that callers in no hurry share a few commits.
  Result<void> sync_at_leisure();
  // A flush with the durable reply to `call` in the same entry as what is staged now.
  template <typename Reply>
  Result<Reply> answer(const Call& call, const Reply& reply) {
    return parse_record<Reply>(WICK_TRY(commit(&call, reply.SerializeAsString())));
  }

  // At most `limit` keys from `begin` up to `end`. Returns where to go on, which is `end` if they ran out.
  // This and the next two read what has committed, so are for records with no change on its way.
  Result<std::string> scan_committed(const std::string& begin, const std::string& end, size_t limit,
                                     const Visitor& visit);
  // Lets other threads run between slices.
  Result<void> scan_all(const std::string& prefix, const Visitor& visit);
  template <typename Record>
  Result<std::optional<Record>> get_committed(const std::string& key) {
    return WICK_TRY(read(key)).transform(parse_record<Record>);
  }
  // These read the store once it has caught up with memory.
  template <typename Record>
  Result<std::optional<Record>> get(const std::string& key) {
    return WICK_TRY(get_bytes(key)).transform(parse_record<Record>);
  }
  Result<std::optional<std::string>> get_bytes(const std::string& key);
  Result<std::string> scan(const std::string& begin, const std::string& end, size_t limit,
                           const Visitor& visit);

  void close();
  bool closed() const { return closed_; }
  void wait_until_closed() {
    ended_.wait_for([&] { return closed_; });
  }

 private:
  void stage(std::string key, std::optional<std::string> value);
  Result<std::string> commit(const Call* call, std::string reply);
  Result<std::string> propose(stored::Command& command, uint64_t sequence, const Call* call);
  Result<std::optional<std::string>> read(const std::string& key);
  bool has_room() const;

  Loop& loop_;
  Group& group_;
  const JournalMachine& machine_;
  int64_t& commands_;
  uint64_t reign_ = 0;
  uint64_t skipped_ = 0;
  Instant time_zero_;

  std::map<std::string, std::optional<std::string>> staged_;
  uint64_t staged_cost_ = 0;
  uint64_t numbered_ = 0;
  uint64_t proposed_ = 0;
  uint64_t committed_ = 0;
  bool closed_ = false;
  WorkBudget budget_;
  Signal advanced_;
  Signal ended_;
};

std::unexpected<Error> not_leading();

}  // namespace wick::run
