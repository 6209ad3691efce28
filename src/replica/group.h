// A replicated group as its services see it: a linearizable ordered store, changed only by commands that
// every member applies in the same order.
//
// Every server has a `Group` object for every group, member or not. Calls to the group's port reach its
// services only on the leader. A durable call that has already committed gets its stored reply without
// reaching them, and whatever they answer to a resent durable call is committed before it is sent.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "platform/disk.h"
#include "platform/encoding.h"
#include "protocol/cluster.h"
#include "protocol/record.h"
#include "protocol/schema.h"
#include "wick/service.h"

namespace wick {

class LeaseTable;

// Something that other nodes may cache: one name in a directory or, with no name, a whole object.
struct Topic {
  uint64_t object = 0;
  std::string name = {};
  uint64_t outdated_version = 0;  // In a change to a name that exists: the version that ends.
  uint64_t claimed_by = 0;        // As in `Notice`.
};

// One consistent state of a group. Keys are the group's own, and each machine keeps to those that begin
// with its letters. Reads may block for the disk, but the state holds still. They cannot fail: on a damaged
// store they unwind their caller as cancellation does, and the member withdraws.
class View {
 public:
  virtual ~View() = default;

  virtual std::optional<std::string> get(std::string_view key) = 0;
  virtual void scan(std::string_view begin, std::string_view end, const StoreReader::Visitor& visit) = 0;

  // The last log entry applied; in a transaction, the one being applied.
  virtual uint64_t index() const = 0;
  // Log time: it passes only while the group has a running leader, never jumps and never goes back.
  // In an idle group it moves about once a second.
  virtual Duration time() const = 0;

  // Declares that the answer depends on the topic, so it is held back until no cache has an older version.
  // A whole object stands for all its names too.
  virtual void observe(const Topic& topic) = 0;
  // Declares that the answer may become wrong with no change to the keys read or the topics observed.
  virtual void forbid_reuse() {}
};

template <typename Record>
std::optional<Record> get_record(View& view, std::string_view key) {
  return view.get(key).transform(parse_record<Record>);
}

// For a value that is one big-endian number. 0 if the key is absent.
inline uint64_t number_at(View& view, std::string_view key) {
  const std::optional<std::string> value = view.get(key);
  return value ? get_big_endian<uint64_t>(value->data()) : 0;
}

// Reads see the transaction's own writes.
class Transaction : public View {
 public:
  virtual void put(std::string_view key, std::string value) = 0;
  virtual void erase(std::string_view key) = 0;

  // Declares that cached copies of the topic are out of date. The reply waits until they are gone.
  virtual void invalidate(Topic topic) = 0;
  // The leader's wall clock when it proposed the entry, for file times.
  virtual int64_t wall_time() const = 0;
  // The group's protocol version at this entry, which says what gates are open. See protocol/gates.h.
  virtual ProtocolVersion version() const = 0;
};

// Stored in log entries: never renumber.
enum class MachineId : uint8_t {
  locate = 1,
  directory = 2,
  catalogue = 3,
  run = 4,
  removals = 9,
  profiles = 10,
  growth = 11,
  disputes = 17,
  grants = 23
};

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // This must depend only on the command and the transaction. Members compare their writes, so a later
  // release may write otherwise only behind a gate. An error discards the writes. Either way the result is
  // the caller's reply, so a value must be the call's serialised reply message. `busy` alone is not stored as
  // the reply, so that the call may commit again.
  virtual Result<std::string> apply(Transaction& transaction, std::string_view command) = 0;
  // The state has been loaded or replaced by a snapshot: rebuild or drop whatever is kept in memory.
  virtual void reload(View& /*view*/) {}
};

struct CommitOptions {
  // The call that this command answers. If it is durable, the result is stored as its reply.
  const Call* answers = nullptr;
  // A lease holder that has already dropped what this command invalidates, and so is not waited for.
  uint64_t changer = 0;
  // For a command that rests on the leader's memory: it is `busy` unless `Group::term` is still this.
  std::optional<uint64_t> term = {};
};

class Group {
 public:
  virtual ~Group() = default;

  virtual GroupId id() const = 0;
  virtual const Port& port() const = 0;

  // These five are for start-up, before `Replicas::start`. `commands` is null if the machine only stores
  // their bytes.
  virtual void add_machine(MachineId id, StateMachine& machine, Schema commands) = 0;
  virtual void add_service(Service& service) = 0;
  // Surrounds every call that reaches a service.
  virtual void set_gate(Server::Wrapper gate) = 0;
  // A durable call's success, even a stored one, leaves only once `finish` has succeeded. After an error the
  // outcome is unknown, so the call comes again.
  using Finisher = std::function<Result<void>(const Call& call, std::string_view reply)>;
  virtual void set_finisher(Finisher finish) = 0;
  // Runs `duty` as a thread each time this server starts leading, once it has applied all earlier entries,
  // and cancels it when the server stops leading.
  virtual void while_leading(std::function<void()> duty) = 0;

  // Blocks until the command is applied here, and returns its result. `not_here` and `busy` mean that it
  // never will be; `outcome_unknown` means that leadership was lost meanwhile. Handlers pass all three on.
  // A command that holds anything which the group's version does not define is `invalid`.
  virtual Result<std::string> commit(MachineId machine, std::string command,
                                     const CommitOptions& options) = 0;

  // Runs `reader` on a state that includes every acknowledged change, or gives `not_here`. The reader must
  // not make calls or commit.
  virtual Result<void> read(const std::function<Result<void>(View&)>& reader) = 0;
  // The same on whatever this member has applied, which may be old. `not_here` if it has no state.
  virtual Result<void> read_stale(const std::function<Result<void>(View&)>& reader) = 0;

  // True while this server holds the leader's lease and has applied all earlier terms' entries.
  virtual bool leading() const = 0;
  // Another number each time that this server leads, and 0 while it does not.
  virtual uint64_t term() const = 0;
  // The protocol version that the group's next command will have at least, which says what that may hold.
  virtual ProtocolVersion version() const = 0;
  // For a wait that a successor would have to begin again. While the result is kept, this leader puts off
  // handing over to the preferred one, for a few seconds at most.
  virtual std::shared_ptr<void> keep_leading() = 0;
  virtual LeaseTable& leases() = 0;
  // `no_space` once most members' disks have only the room that is kept for removals. Handlers ask before a
  // change that adds to the state.
  virtual Result<void> require_room() const = 0;

  template <typename Reply, typename Command>
  Result<Reply> change(MachineId machine, const Command& command, const CommitOptions& options = {}) {
    return parse_record<Reply>(WICK_TRY(commit(machine, command.SerializeAsString(), options)));
  }

  // `read` for a reader that returns a `Result` with a value.
  template <typename Reader>
  auto query(Reader reader) -> decltype(reader(std::declval<View&>())) {
    std::optional<typename decltype(reader(std::declval<View&>()))::value_type> value;
    WICK_TRY(read([&](View& view) -> Result<void> {
      value = WICK_TRY(reader(view));
      return {};
    }));
    return std::move(*value);
  }

  // A log index at or after that of every acknowledged change.
  Result<uint64_t> latest_index() {
    return query([](View& view) -> Result<uint64_t> { return view.index(); });
  }
};

}  // namespace wick
