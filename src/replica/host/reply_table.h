// The replies to durable calls, as part of a group's replicated state. The replies are in the store, and this
// is an index of them. A client that makes one call costs one record.
//
// A reply goes when its client's floor passes it, or with the whole client once that has been idle too long.
// A call can only have run after the index in its stamp, so one with no reply is new if nothing stored since
// its stamp has expired.
//
// A full table expires its oldest clients early. So that no one machine can do that to the others, each may
// make the table grow only so fast, and the leader holds up its calls beyond that.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "replica/host/replicas.h"
#include "replica/storage/batch.h"

namespace wick::replica {

Reply reply_of(const Result<std::string>& result);
Result<std::string> result_of(Reply reply);

class ReplyTable {
 public:
  enum class Standing : uint8_t { fresh, answered, forgotten };

  Standing standing(const CallId& call, const Applied& applied) const;
  // For a call that is `answered`; nothing if the record is missing or malformed.
  static std::optional<Reply> find(Batch& batch, const CallId& call);
  // For one that is `fresh`.
  void store(Batch& batch, const CallId& call, uint32_t ip, Reply reply, const ReplicaLimits& limits);
  bool is_overdrawn(uint32_t ip, Duration log_time, const ReplicaLimits& limits) const;
  void expire(Batch& batch, Applied& applied, const ReplicaLimits& limits);
  // False if a record is malformed.
  bool load(Batch& batch);

 private:
  using ClientId = decltype(CallId::client);
  struct Client {
    ClientId id{};
    uint64_t floor = 0;
    uint64_t index = 0;  // The log index of its latest reply.
    Duration time{};
    std::vector<uint64_t> sequences;  // Sorted.
  };

  Client& touch(const ClientId& id);
  void drop_below(Batch& batch, Client& client, std::vector<uint64_t>::iterator end);

  std::list<Client> by_age_;
  std::map<ClientId, std::list<Client>::iterator> clients_;
  size_t replies_ = 0;
  // By address: the log time at which a machine will have paid for the growth that it caused.
  std::map<uint32_t, Duration> debts_;
  Duration debts_swept_at_{};
};

}  // namespace wick::replica
