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
#include "servers/run/records.pb.h"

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
  uint64_t reign() const { return reign_; }
  // Log time, carried on from the start of the reign.
  Duration time() const { return loop_.now() - time_zero_; }

  // Writes staged without blocking in between commit together.
  void put(std::string key, std::string value = {}) { staged_[std::move(key)] = std::move(value); }
  void put(std::string key, const google::protobuf::MessageLite& record) {
    put(std::move(key), record.SerializeAsString());
  }
  void erase(std::string key) { staged_[std::move(key)] = std::nullopt; }

  // Blocks until all that has been staged is committed. It fails only if the journal closes.
  Result<void> flush();
  // The same, but `not_here` too unless this server surely still leads, so that memory is not out of date.
  Result<void> sync();
  // A flush with the durable reply to `call` in the same entry as what is staged now.
  template <typename Reply>
  Result<Reply> answer(const Call& call, const Reply& reply) {
    return parse_record<Reply>(WICK_TRY(commit(&call, reply.SerializeAsString())));
  }

  // For a record that is known to have been committed, and never changes.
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
  // At most `limit` keys from `begin` up to `end`. Returns where to go on, which is `end` if they ran out.
  Result<std::string> scan(const std::string& begin, const std::string& end, size_t limit,
                           const Visitor& visit);
  // Lets other threads run between pages.
  Result<void> scan_all(const std::string& prefix, const Visitor& visit);

  void close();
  bool closed() const { return closed_; }
  void wait_until_closed() {
    ended_.wait_for([&] { return closed_; });
  }

 private:
  Result<std::string> commit(const Call* call, std::string reply);
  Result<std::string> propose(stored::Command& command, uint64_t sequence, const Call* call);
  Result<std::optional<std::string>> read(const std::string& key);
  bool has_room() const;

  Loop& loop_;
  Group& group_;
  const JournalMachine& machine_;
  uint64_t reign_ = 0;
  Instant time_zero_;

  std::map<std::string, std::optional<std::string>> staged_;
  uint64_t numbered_ = 0;
  uint64_t proposed_ = 0;
  uint64_t committed_ = 0;
  bool closed_ = false;
  Signal advanced_;
  Signal ended_;
};

std::unexpected<Error> not_leading();

}  // namespace wick::run
